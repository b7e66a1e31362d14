"""While a gateway's other node is down, a lying node makes the inbox call a return `missing`, and `skip` then drops it.

Promise: docs/iso20022.md: "you miss no message", and "If the named nodes have pruned the next message, the inbox answers 503 with its
id in `missing`. Name a node that has an archive, or pass the message with `skip=ID`." docs/specification/credit-transfers.md: "No node
can hide a message." `first_kept_cursor` means to refuse such a skip: "A node that is down may still have it."
Steps: Birch's gateway names two nodes of four, and no node prunes. Alder returns EUR 40.00 to Birch, which has read its inbox up to the block before. The honest
node is stopped. The other, behind a proxy, gives every page of the statement but that of the return's block, for which it says
`pruned`. Birch polls, and passes what is `missing`, as the manual says. The honest node then comes back, and Birch polls on.
Expected: a 503 with no `missing`, or a skip that is refused, until the honest node is back. The return is then listed.
Seen: 503 `pruned` with `missing`. The skip gets 200 with a `gap` of that one block, and the return is never listed.
--control leaves the honest node up.
"""

import time

from banks import Bank, found, later, pacs004, pacs008, repayment, settle, transaction, uetr
from liar import Front
from net import CONTROL, expect, main


def story(net):
    found(net, validators=4, block_ms=400)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHFRPP")
    other, earlier = alder.gateway(nodes=(2, 3)), birch.gateway(nodes=(2, 3))
    held = settle(earlier, other, pacs008(transaction(uetr(), "100.00", "BRCHFRPP", "ALDRDEFF")))
    cursors = [earlier.now()]
    sent = later(other.send, pacs004(repayment(held["id"], "40.00", "R1")))
    while not sent.done():
        cursors.append(earlier.now())
    expect(sent.result() == (200, ["ACSC"]), "the return did not settle")
    height = int(earlier.receive(cursors[0])[0][0]["id"][:16], 16)
    cursor = next((it for it in cursors if it.startswith(f"{height}-")), None)
    expect(cursor, "no poll came just before the return's block")

    def lie(call):
        if call.route.endswith("/statement") and int(call.query.get("from", 0)) <= height <= int(
            call.query.get("to", 1 << 60)
        ):
            return call.refuse(410, "pruned")

    gateway = birch.gateway(urls=[Front(0, hook=lie).url, net.url(1)])
    if not CONTROL:
        net.kill(1)
    listed, (status, page) = [], gateway.inbox(cursor)
    print(f"the poll: {status} {str(page)[:250]}")
    if status == 503 and page.get("missing"):
        status, page = gateway.inbox(cursor, skip=page["missing"])
        print(f"the skip: {status} {str(page)[:250]}")
    if status == 200:
        listed, cursor = page["messages"], page["cursor"]
    if not CONTROL:
        net.start(1)
        net.until("the node is back", lambda: net.status(1).get("caught_up"))
        time.sleep(3)
    listed += gateway.must(f"/v1/iso20022/inbox?cursor={cursor}&wait=3")["messages"]
    print("listed:", [it["kind"] for it in listed])
    return (
        not any(it["kind"] == "pacs.004" and it.get("xml") for it in listed)
        and "a settled return, which no node has pruned, was never listed"
    )


main(story)
