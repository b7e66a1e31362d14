"""A few readers that catch up on the inbox at once deadlock a gateway for 50 s, and the bank's new transfers expire.

Promise: docs/gateway.md, "Limits": a gateway takes "256 reads ... at once", and answers 429 beyond. docs/iso20022.md, "The inbox":
"you miss no message ... at any gateway of the account". Nothing limits the inbox to one reader.
Steps: bank A pays bank B for 15 s, and B accepts. B's gateway is restarted. Twelve of B's systems read the inbox at once, each
from its own earlier cursor. Three seconds later A sends one more transfer, which B's live reader is to accept.
Expected: each reader has its page within a second, as each has alone, and the transfer settles.
Seen: the gateway goes idle, and the readers get 504 "the nodes proved no answer within 50 s", though the node is idle too. The
live reader hangs with them, and the transfer ends as AB05. It showed from eight readers on.
--control lets the twelve read one after another.
"""

import time

from banks import Bank, found, later, pacs002, pacs008, transaction, uetr
from net import CONTROL, expect, main

READERS = 12


def story(net):
    found(net, block_ms=50)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    payer, payee = alder.gateway(), birch.gateway()
    cursors, end = [payee.now()], time.time() + 15

    def pay():
        return later(payer.send, pacs008(transaction(uetr(), "0.01", alder.bic, birch.bic)))

    def accept(wait):
        page = payee.inbox(cursors[-1], wait)[1]
        cursors.append(page.get("cursor", cursors[-1]))
        if held := [
            (it["id"], "ACCP") for it in page.get("messages", []) if it["kind"] == "pacs.008"
        ]:
            return later(payee.send, pacs002(*held))

    def keep_paying():
        while time.time() < end:
            pay()
            time.sleep(0.03)

    def read(cursor):
        start = time.time()
        return payee.inbox(cursor)[0], round(time.time() - start, 1)

    later(keep_paying)
    while time.time() < end + 2:
        accept(0.5)
    expect(len(cursors) > 8 * READERS, "too few blocks had transfers")
    old = cursors[5:-30][:: (len(cursors) - 35) // READERS][:READERS]
    for _ in range(3):
        payee.restart()
        reads = (
            [later(lambda: list(map(read, old)))]
            if CONTROL
            else [later(lambda it=it: [read(it)]) for it in old]
        )
        time.sleep(3)
        sent = pay()
        while not sent.done():
            accept(1)
        reads = [it for some in reads for it in some.result()]
        print("the readers' statuses and seconds:", reads, "\nthe new transfer:", sent.result())
        if any(status not in (200, 429) or seconds > 20 for status, seconds in reads):
            return f"{sum(it[0] != 200 for it in reads)} readers hung, and the new transfer ended as {sent.result()[1]}"


main(story)
