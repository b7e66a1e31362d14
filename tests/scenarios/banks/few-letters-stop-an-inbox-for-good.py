"""A bank's inbox gets past six letters of 7 KB that are slow to read.

Promise: docs/iso20022.md, "The inbox": "you miss no message", and "a message that fails has a `problem` and no `xml`".
docs/guarantees.md: "A bank's inbox lists each message once, or stops with 503", which `skip` passes.
Steps: the register is on. An account that is not in it, and has one cent, seals six letters as the specification says, and submits
each to a node. Each has a camt.056 of 78 KB with 200 transactions, and the long namespace of small-recall-stalls-an-inbox.py. A payment
to the bank follows. The bank polls its inbox, restarts its gateway, and polls again.
Expected: the letters are listed with a `problem`, and then the payment.
--control sends the same letters with one transaction each, and the long namespace as text.
"""

import time

import sealing
from banks import Bank, found, heavy_recall
from net import CONTROL, main


def story(net):
    found(net)
    birch, stranger = (
        Bank(net, "birch", "BRCHDEFF"),
        Bank(net, "stranger", None, amount=1, key=False),
    )
    gateway = birch.gateway()
    cursor = gateway.now()
    for _ in range(6):
        letter = sealing.plaintext(
            "camt.056", heavy_recall("ZZZZDEFF", birch.bic, 1 if CONTROL else 200, not CONTROL)
        )
        print(f"a letter of {len(letter)} bytes is", sealing.send(net, stranger, birch, [letter]))
    net.do("transfer", "--from", "test:900", "--to", "birch", "--amount", 700)
    failures, end = 0, time.time() + 140
    while failures < 2 and time.time() < end:
        start = time.time()
        status, page = gateway.call(f"/v1/iso20022/inbox?cursor={cursor}", timeout=130)
        print(
            f"a poll: {status} after {time.time() - start:.0f} s,",
            len(page["messages"]) if status == 200 else page,
        )
        if status != 200:
            failures += 1
            net.kill(gateway.name)
            gateway.start()
        elif any(it["kind"] == "camt.053" for it in page["messages"]):
            return None
        cursor = page.get("cursor", cursor)
    if failures == 2:
        return "no poll gets past the letters, so the payment behind them is never listed"


main(story)
