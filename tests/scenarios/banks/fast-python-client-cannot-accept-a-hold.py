"""With a clock that is a few minutes fast, the Python client cannot accept or decline a hold for a dated account.

Promise: docs/specification/clients.md, of `created`: "A client never fills it in from its own clock". clients/python/README.md:
`accept_hold` and `decline_hold` "Return how the hold stands". They take no time, so the caller cannot correct it.
Steps: hold money for a dated account. With a clock that is five minutes fast, accept one hold by the command line, and one by Python.
Expected: both are accepted.
Seen: the command succeeds. Python raises `created_ahead`, at each try.
--control leaves the clock right.
"""

import os
import subprocess

from clocks import Clock
from net import CONTROL, expect, main

# libfaketime breaks Python's own sleep.
PROGRAM = """
import select, sys, time
time.sleep = lambda seconds: select.select([], [], [], seconds)
from keyturn import Client, Genesis, Wallet
print(Client(Genesis.load("net/genesis.json"), [sys.argv[1]]).accept_hold(Wallet.load("shop"), bytes.fromhex(sys.argv[2])).state)
"""


def story(net):
    net.init(1, "--accounts", 100)
    net.up()
    net.must("account", "new", "shop", "--dated")
    net.do("account", "open", "shop", "--from", "test:1", "--amount", 1000)
    clock = Clock(net, "client", 0 if CONTROL else 300)
    holds = [
        net.do("transfer", "--from", "test:9", "--to", "shop", "--amount", 5, "--hold", 3000)["id"]
        for _ in range(2)
    ]
    expect(
        clock.cli("hold", "accept", holds[0], "--from", "shop", *net.network)[0] == 0,
        "the command failed",
    )
    command = [os.environ["KEYTURN_PYTHON"], "-c", PROGRAM, net.url(0), holds[1]]
    done = subprocess.run(
        command,
        cwd=net.dir,
        env=net.env | clock.env,
        capture_output=True,
        text=True,
        timeout=200,
        check=False,
    )
    errors = [it for it in done.stderr.splitlines() if "ahead" in it and "Error" in it]
    expect(errors or done.stdout.strip() == "accepted", done.stderr[-300:])
    return errors and f"Python cannot accept the hold: {errors[-1]}"


main(story)
