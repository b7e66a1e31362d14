"""After the raise to version 7, a payment by release 0.4.1 does not fail with the message that the changelog names.

Promise: CHANGELOG.md, "Raising the network to protocol version 7": "From the raise on, those of 0.4.1 fail with "protocol
version 7 is unknown". Repeat a payment that fails so with the same reference on this release."

Steps: upgrade the node, raise the version, and pay with the command line and the Python client of 0.4.1.

Expected: that message. Or the changelog names the ones that users get.
Seen: `bad_answer`: "gave a wrong answer: malformed encoding: Not all bytes read". Python says "the encoding has trailing
bytes". Neither names a version or an upgrade. A running gateway of 0.4.1 still pays, and answers 504 after 30 s.
Only reads that begin with a header give the promised message.

--control runs `receipt get` of 0.4.1, which gives the message.
"""

import os
from pathlib import Path

from rolling import CONTROL, NEW, OLD, PYTHON_041, Setup, main

PROMISED = "protocol version 7 is unknown"


def story(net):
    net.init(1, "--block-ms", 100, "--epoch-blocks", 10)
    net.up()
    net.bank("bank")
    shop = net.account("test:1")
    net.roll(NEW)
    net.client = NEW
    net.enact("--protocol-version", 7)

    command = ("receipt", "get") if CONTROL else ("transfer", "--to", shop, "--amount", 5)
    status, answer = net.cli(
        *command, "--from", "bank", "--reference", "INV-1", "--timeout", 10, *net.network, using=OLD
    )
    if not status:
        raise Setup("release 0.4.1 has not failed")
    errors = [answer["error"]["message"]]
    if not CONTROL:
        client = f"Client(Genesis.load('net/genesis.json'), ['{net.url(0)}'], timeout_s=10)"
        program = f"from keyturn import *\n{client}.pay(Wallet.load('bank'), bytes.fromhex('{shop}'), 5, 'INV-2')"
        errors.append(" ".join(net.python(program, using=PYTHON_041)[1].splitlines()[-2:]))
    print(*errors, sep="\n")

    changelog = Path(os.environ.get("KEYTURN_SRC", "."), "CHANGELOG.md")
    text = changelog.read_text() if changelog.exists() else PROMISED
    is_promised = PROMISED in text and "bad_answer" not in text and "malformed encoding" not in text
    if is_promised and not all(PROMISED in it for it in errors):
        return "a payment of 0.4.1 fails with no word of the version"


main(story)
