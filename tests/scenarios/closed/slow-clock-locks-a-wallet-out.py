"""In a closed network, a wallet whose machine's clock is 15 minutes slow can neither pay nor read. So can none at a node whose clock is as fast.

Promise: the command line, the gateway and both libraries sign passes "by themselves" (closed-networks.md), and
guarantees.md names a client's wrong clock only for dated payments. No guide says that an ordinary account needs a right clock. A node's `/readyz` is for a load balancer (api.md).

Steps: a wallet of an ordinary account pays, under `faketime` with a clock that is 16 minutes slow. A wrong time zone gives more.

Expected: it pays, as in an open network. The nodes' `/v1/status` has the chain's time, by which it could date its pass.
Seen: every node refuses with `not_permitted`, "the pass has ended, or its signer's clock is behind this node's". A node with a
fast clock refuses every client so, and goes on passing `/readyz`.

--control makes the clock 10 minutes slow.
"""

import shutil
import subprocess

from net import CONTROL, KEYTURN, Setup, main


def story(net):
    if not shutil.which("faketime"):
        raise Setup("it needs faketime")
    net.init(4)
    net.up()
    net.wallet("bank")
    pay = (
        KEYTURN,
        "transfer",
        "--from",
        "bank",
        "--to",
        "test:1",
        "--amount",
        1,
        "--reference",
        "INV-1",
        "--timeout",
        20,
        *net.network,
    )
    command = ["faketime", "-m", "-f", "-10m" if CONTROL else "-16m", *map(str, pay)]
    done = subprocess.run(
        command,
        cwd=net.dir,
        env=net.env | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"},
        capture_output=True,
        text=True,
        check=False,
    )
    if done.returncode:
        return done.stderr.strip()


main(story)
