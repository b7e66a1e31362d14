"""In a closed network whose nodes prune, a dated account that has lost its index cannot pay, whatever option it gives.

Promise: docs/gateway.md, "Dated accounts": "If no node has that part, `--allow-pruned-references` lets it pay".
  docs/integrating.md says the same of the command line, and clients/python/README.md of `allow_pruned_references=True`.
Steps: in a closed network, a dated account pays in four half windows, and the node prunes those blocks. The account pays
  once more from its own machine. A machine with no index then makes a new payment with that option, by each client.
Expected: all three settle.
Seen: all three fail with `not_permitted`, and the gateway never gets ready. No option helps, so the money cannot be moved.
--control makes an open network.
"""

import os
import subprocess
from datetime import UTC, datetime

from bank import Gateway, short
from net import CONTROL, main

PYTHON = """
import datetime, sys
from keyturn import *
client = Client(Genesis.load("net/genesis.json"), [sys.argv[1]], remember=False, allow_pruned_references=True, timeout_s=30)
try:
    now = datetime.datetime.now(datetime.UTC)
    print("settled" * client.pay(Wallet.load("instant"), bytes.fromhex(sys.argv[2]), 1, "PYTHON-1", created=now).settled)
except KeyturnError as error:
    print(getattr(error, "code", repr(error)))
"""


def now():
    return datetime.now(UTC).isoformat(timespec="milliseconds")


def story(net):
    net.init(
        1,
        "--block-ms",
        100,
        "--window-blocks",
        40,
        "--accounts",
        1000,
        "--body-blocks",
        300,
        *(() if CONTROL else ("--closed",)),
    )
    net.up()
    net.must("account", "new", "instant", "--dated")
    net.must("account", "open", "instant", "--from", "test:0", "--amount", 10000, *net.network)
    shop, answers = net.account("test:1"), {}

    def transfer(reference, *options):
        payment = (
            "--from",
            "instant",
            "--to",
            shop,
            "--amount",
            1,
            "--reference",
            reference,
            "--created",
            now(),
        )
        return "transfer", *payment, *options, "--timeout", 30, *net.network

    for number in range(4):
        last = net.must(*transfer(f"TX-{number}"))
        net.blocks(25)
    net.prune_past(last["height"])
    net.must(*transfer("TX-4"))
    net.env["XDG_STATE_HOME"] = str(net.dir / "new-machine")
    answer = net.cli(*transfer("COMMAND-1", "--allow-pruned-references"))[1]
    answers["`transfer`"] = answer.get("outcome") or answer["error"]["code"]
    gateway = Gateway(net, 0, "instant", "--allow-pruned-references", ready="/healthz")
    gateway.await_index(10)
    answers["the gateway"] = short(
        gateway.call(
            "/v1/payments", {"reference": "GATEWAY-1", "to": shop, "amount": 1, "created": now()}
        )
    )
    command = [os.environ["KEYTURN_PYTHON"], "-c", PYTHON, net.url(0), shop]
    answers["Python"] = subprocess.run(
        command, cwd=net.dir, capture_output=True, check=True, text=True
    ).stdout.strip()
    print(answers)
    return "; ".join(f"{name} gets {it}" for name, it in answers.items() if "settled" not in it)


main(story)
