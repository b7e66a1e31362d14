"""A bank that accepts a hold from before the raise stops its own inbox at a pruning node, and credit transfers to it expire.

Promise: docs/iso20022.md, "The inbox": "you miss no message and get none twice", a payment with no message is listed as a
`camt.053`, and the inbox answers 503 only "if the named nodes have pruned the next message". Here the next message is in a
block that is a second old. CHANGELOG.md has no step for holds that are open, which last for up to 85 hours.

Steps: with 0.4.1, Alder holds money for Birch. Upgrade, raise the version, switch the register on and publish the keys.
Birch follows its inbox, and the node prunes the blocks of the raise. Birch accepts the hold, which settles. Alder then sends
Birch a credit transfer, and Birch accepts whatever its inbox lists.

Expected: the inbox lists the hold's payment and the credit transfer, which gets ACSC.
Seen: each poll gets 503 `pruned`, with the acceptance's id in `missing`. The credit transfer gets RJCT AB05, which is final.

--control has Birch accept the hold before the raise.
"""

import threading
import time
import uuid

from banks import ALDER, BIRCH, found, raise_and_register, upgrade
from rolling import CONTROL, main, pacs002, pacs008, short, transaction


def story(net):
    alder, birch = found(net, "--body-blocks", 100)
    hold = alder.must(
        "/v1/payments", {"reference": "H-1", "to": birch.id, "amount": "300", "hold": 1500}
    )["id"]
    upgrade(net, alder, birch)
    if CONTROL:
        birch.must(f"/v1/holds/{hold}/accept", b"")
    raise_and_register(net, alder, birch)
    cursor, refusals, is_over = (
        birch.must("/v1/iso20022/inbox?cursor=now")["cursor"],
        [],
        threading.Event(),
    )

    def follow(cursor):
        while not is_over.is_set():
            status, answer = birch.call(f"/v1/iso20022/inbox?cursor={cursor}&wait=2")
            if status != 200:
                refusals.append(answer)
                time.sleep(0.3)
                continue
            cursor = answer["cursor"]
            for it in answer["messages"]:
                if it["kind"] == "pacs.008":
                    birch.iso(pacs002(it["id"]))

    def transfer():
        return short(alder.iso(pacs008(transaction("1.25", ALDER, BIRCH, uetr=uuid.uuid4()))))

    threading.Thread(target=follow, args=(cursor,), daemon=True).start()
    net.until("a credit transfer settles", lambda: transfer() == "200 ACSC")
    net.prune()
    net.until("a credit transfer settles after the pruning", lambda: transfer() == "200 ACSC")
    refusals.clear()

    if not CONTROL:
        print("the acceptance:", short((200, birch.must(f"/v1/holds/{hold}/accept", b""))))
    status = transfer()
    is_over.set()
    print("the next credit transfer:", status)
    if missing := [it for it in refusals if it.get("missing")]:
        return f"the inbox has refused {len(missing)} polls, and the transfer got {status}: {missing[0]}"


main(story)
