"""At a pruning node, a quiet bank's inbox stops at the ACSC of a transfer that is seconds old, if another copy listed the pacs.008.

Promise: docs/iso20022.md, "The inbox": "you miss no message and get none twice, at any gateway of the account". It answers 503 only
"if the named nodes have pruned the next message".
Steps: bank B has had no entry for longer than the node keeps bodies, as after a weekend. A sends it a transfer. B reads and accepts
that at one copy of its gateway, and its next poll goes to another copy. A restart of the first does the same.
Expected: the pacs.002 with ACSC, and the transfer's id in `ends`.
Seen: 503 `pruned`, with that end in `missing`, at every poll, and all later messages wait behind it. `skip` lists it with no `ends` and
no `xml`, so the customer of a bank that credits on the inbox's ACSC is not credited. Both blocks are kept. The same happens to a
declined transfer, to an ordinary hold that the bank has accepted, and to the return of a fresh payment with no message.
--control gives B two payments after the pruning, so that it is not quiet.
"""

from banks import Bank, brief, found, later, pacs002, pacs008, transaction, uetr
from net import CONTROL, expect, main


def story(net):
    found(net, "--window-blocks", 50, "--body-blocks", 200)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    net.prune_past(net.height())
    net.kill(0)
    net.up()
    for _ in range(2 if CONTROL else 0):
        net.do("transfer", "--from", "test:900", "--to", "birch", "--amount", 1)
    payer, first, second = alder.gateway(), birch.gateway(), birch.gateway()
    cursor = first.now()
    sent = later(payer.send, pacs008(transaction(uetr(), "125.50", alder.bic, birch.bic)))
    [held], cursor = first.receive(cursor)
    expect(
        first.send(pacs002((held["id"], "ACCP"))) == sent.result() == (200, ["ACSC"]),
        "it did not settle",
    )
    print(
        f"the transfer is in block {int(held['id'][:16], 16)}, and the node has bodies from {net.first_body()}"
    )
    status, page = [second.inbox(cursor, 2) for _ in range(3)][-1]
    if status == 200:
        expect(
            [it.get("ends") for it in page["messages"]] == [held["id"]],
            f"the end is not listed: {page}",
        )
        return None
    print("the second copy:", status, page)
    print(
        "with skip:",
        *map(brief, second.inbox(cursor, skip=page.get("missing"))[1].get("messages", [])),
    )
    return f"the inbox answers {status} {page['error']['code']} for the end of a transfer whose blocks are kept"


main(story)
