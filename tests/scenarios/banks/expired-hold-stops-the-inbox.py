"""Anyone's ordinary hold that expires stops a bank's inbox at a pruning node, though no message is pruned.

Promise: docs/iso20022.md, "The inbox": "you miss no message and get none twice, at any gateway of the account", and the
inbox answers 503 only "if the named nodes have pruned the next message". An ordinary hold is no message, and is never listed.
Steps: let a bank's account grow older than 512 windows (85 hours by default, 5,120 blocks here), on a node that keeps 600 bodies.
A test account holds one cent for the bank for four seconds. The bank polls its inbox, and its gateway is restarted. The hold
expires, and another bank sends a credit transfer. The bank polls again with its newest cursor.
Expected: the inbox lists the credit transfer, whose block is seconds old.
Seen: 503 `pruned` with the expiry's id in `missing`, at each poll. The transfer expires with AB05. After `skip`, the
inbox lists a pacs.002 that ends nothing.
--control leaves out the hold.
"""

from banks import Bank, brief, found, later, pacs002, pacs008, transaction, uetr
from net import CONTROL, expect, main

WINDOW = 10


def story(net):
    found(net, "--window-blocks", WINDOW, "--body-blocks", 600, block_ms=160)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    old = net.height() + 512 * WINDOW
    for block_ms in (80, 40, 20):
        net.enact("--block-ms", block_ms)
    net.until("the chain is old", lambda: net.height() > old, 230)
    for block_ms in (40, 80, 160):
        net.enact("--block-ms", block_ms)
    net.prune_past(1000)
    payer, payee = alder.gateway(), birch.gateway()
    cursor = payee.now()
    if not CONTROL:
        held = net.do(
            "transfer",
            "--from",
            "test:900",
            "--to",
            "birch",
            "--amount",
            1,
            "--hold",
            4,
            "--reference",
            "H",
        )
        expect(held["outcome"] == "held", f"no hold: {held}")
    cursor = payee.must(f"/v1/iso20022/inbox?cursor={cursor}")["cursor"]
    payee.restart()
    net.blocks(30)
    sent = later(payer.send, pacs008(transaction(uetr(), "125.50", alder.bic, birch.bic)))
    net.blocks(5)
    polls = [payee.inbox(cursor, 1) for _ in range(3)]
    print(f"the node has bodies from {net.first_body()}, and the cursor is {cursor.split('-')[0]}")
    for _, page in polls:
        transfers = [it for it in page.get("messages", []) if it["kind"] == "pacs.008"]
        if transfers:
            print("the answers:", payee.send(pacs002((transfers[0]["id"], "ACCP"))), sent.result())
            return None
    status, page = polls[-1]
    expect(status == 503, f"the transfer is not listed: {status} {page}")
    print("the inbox:", status, page)
    print("the payer:", sent.result())
    print(
        "with skip:",
        *map(brief, payee.inbox(cursor, skip=page.get("missing"))[1].get("messages", [])),
        sep="\n  ",
    )
    return f"the inbox answers 503 {page['error']['code']}, though every block after its cursor is kept"


main(story)
