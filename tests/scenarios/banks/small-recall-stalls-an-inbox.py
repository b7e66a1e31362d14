"""One valid camt.056 of 70 KB, from any account, stalls a bank's inbox until its transfers expire, and takes gigabytes.

Promise: docs/iso20022.md: the paid bank has 7 s to accept, and "the gateway checks each document"; docs/gateway.md: "Give a
gateway 2 GiB of memory". journal/inbox.md takes another bank's message to be hostile, and lets no sender cause long work.
Steps: an account that is not in the register sends bank B one camt.056 with 130 transactions, through an unchanged gateway.
Its SplmtryData has 5,400 empty elements in a namespace of 36,000 letters. Bank A then sends B a credit transfer. B, whose
gateway has up to four cores, reads its inbox at once and accepts what it finds.
Expected: the recall is refused or listed in passing, the transfer settles, and B's gateway stays under 2 GiB.
Seen: one poll takes about 50 s of processor time, the transfer ends as AB05, and the gateway takes 600 MiB for each core.
Each letter has under 1 KB on the chain. A gateway that is killed for memory meets the same letters after its restart.
--control sends as many bytes and elements, with the 36,000 letters as text.
"""

import time

from banks import Bank, found, heavy_recall, later, pacs002, pacs008, transaction, uetr
from net import CONTROL, main


def story(net):
    found(net)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    stranger = Bank(net, "stranger", None, amount=1, key=False).gateway()
    payer, payee = alder.gateway(), birch.gateway(cores=4)
    cursor, message = payee.now(), heavy_recall("ZZZZDEFF", birch.bic, 130, not CONTROL)
    status, answer = stranger.send(message)
    print(f"the recall of {len(message)} bytes:", status, set(answer) if status == 200 else answer)
    sent, start = (
        later(payer.send, pacs008(transaction(uetr(), "125.50", alder.bic, birch.bic))),
        time.time(),
    )
    transfers = []
    while not transfers and time.time() < start + 150:
        page = payee.inbox(cursor, 5)[1]
        cursor = page.get("cursor", cursor)
        transfers = [it for it in page.get("messages", []) if it["kind"] == "pacs.008"]
    seconds, peak = time.time() - start, payee.peak_mib()
    if transfers:
        payee.send(pacs002((transfers[0]["id"], "ACCP")))
    print(
        f"the transfer was listed after {seconds:.1f} s, and ended as {sent.result()}. The gateway took {peak} MiB"
    )
    if sent.result() != (200, ["ACSC"]) or peak > 2048:
        return f"a stranger's recall held the inbox up for {seconds:.0f} s, and took {peak} MiB"


main(story)
