"""A dated account's long draft is not sent on a check that is over a window old, even if the check itself took that long.

Steps: TX-1 is drafted for an hour with a wrong `created`, and submitted from a machine that has no index yet. The node's
  statement pages are slow, so that each reading takes over a window. Meanwhile TX-1 is paid with its first `created`.
Expected: `reused`.
--control gives the draft the first `created`. --cli uses `payment submit` in place of Python.
"""

import subprocess
import sys
import time

from liar import Front
from net import CONTROL, KEYTURN, expect, main, with_client

with_client()
from banks import later

import keyturn as kt

WINDOW, CLI = 40, "--cli" in sys.argv


def at(ms):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(ms // 1000)) + f".{ms % 1000:03}Z"


def story(net):
    net.init(1, "--block-ms", 100, "--window-blocks", WINDOW, "--accounts", 10)
    net.up()
    net.must("account", "new", "bank", "--dated")
    net.do("account", "open", "bank", "--from", "test:0", "--amount", 1000)
    times = iter(range(int(time.time() * 1000), 2**63))

    def other(name):
        net.do(
            "transfer",
            "--from",
            "bank",
            "--to",
            "test:1",
            "--amount",
            1,
            "--reference",
            name,
            "--created",
            at(next(times)),
        )

    other("OLD-1")
    other("OLD-2")
    row = "--from", "bank", "--to", "test:1", "--amount", 100, "--reference", "TX-1"
    first = int(time.time() * 1000)
    created = first if CONTROL else first + 1000
    net.do("payment", "draft", *row, "--created", at(created), "--valid-hours", 1, "--out", "draft")
    net.do("payment", "sign", "draft", "--from", "bank", "--out", "draft")
    net.blocks(WINDOW // 2)
    pages = {}

    def slow(call):
        if "/statement" not in call.route:
            return False
        answer = call.ask()
        if call.path not in pages:
            pages[call.path] = net.height() + WINDOW + 10
            if len(pages) == (2 if CLI else 1):
                net.do("transfer", *row, "--created", at(first))
                pages[call.path] = net.height() + WINDOW + 5
            elif len(pages) == 1:
                other("OLD-3")
        net.until("the page is due", lambda: net.height() > pages[call.path] or not net.procs)
        return call.reply(*answer)

    front = Front(0, hook=slow)
    if CLI:
        command = [KEYTURN, "payment", "submit", "draft", "--json", *map(str, net.via(front.url))]
        env = net.env | {"XDG_STATE_HOME": str(net.dir / "other")}
        sending = later(
            subprocess.run, command, cwd=net.dir, env=env, capture_output=True, timeout=140
        )
    else:
        client = kt.Client(kt.Genesis.load(net.genesis), [front.url], remember=False)
        sending = later(client.submit_draft, kt.Draft.load(net.dir / "draft"))
    net.until("it ends", sending.done, 150)
    expect(len(pages) >= (2 if CLI else 1), "it read too few pages")
    balance = int(net.account("bank")["balance"])
    expect(balance <= 900, "it was not paid")
    return balance < 800 and f"a payment of 100 has left {balance} of 1000"


main(story)
