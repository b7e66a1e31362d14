"""Two bulk files for one silent bank take all of a gateway's room, so it pays no other bank until they expire.

Promise: docs/gateway.md, "Limits": "20,000 open ISO 20022 transactions, of which one receiving bank gets at most half".
Steps: A posts two pacs.008 of 10,000 transactions for B at once, and B does not answer. A then pays C, which has no message key.
Expected: the second file gets 429, and the payment to C gets ACSC.
Seen: both files are taken. Every other pacs.008, pacs.004, pacs.028 and camt.056 gets 429 until they have expired.
--control posts one file.
"""

import time

from banks import Bank, found, later, pacs008, transaction, uetr
from net import CONTROL, main


def story(net):
    found(net, block_ms=500)
    alder, birch, cedar = (
        Bank(net, "alder", "ALDRDEFF"),
        Bank(net, "birch", "BRCHDEFF"),
        Bank(net, "cedar", "CEDRDEFF", key=False),
    )
    payer = alder.gateway("--answer-within", 15)
    files = [
        pacs008(*(transaction(uetr(), "0.01", alder.bic, birch.bic) for _ in range(10_000)))
        for _ in range(1 if CONTROL else 2)
    ]
    sent, answers = [later(payer.send, it) for it in files], []
    for _ in range(4):
        time.sleep(2)
        answers.append(payer.send(pacs008(transaction(uetr(), "1.00", alder.bic, cedar.bic)))[0])
    print("the files got", [it.result()[0] for it in sent], "and the payments to C", answers)
    if answers[1:] == [429] * 3:
        return "one receiving bank has all 20,000 places"


main(story)
