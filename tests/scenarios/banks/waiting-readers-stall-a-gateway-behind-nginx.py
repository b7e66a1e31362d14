"""Behind the project's nginx, callers that wait at `/v1/incoming` hold up all of a gateway's orders.

Promise: docs/gateway.md, "Limits": a gateway takes "256 reads, settlements or atomic bulks at once", and answers 429
past a limit. docs/operating.md, "Facing the public": clients name a node behind `deploy/nginx.conf`.
Steps: Alder's gateway names one node, behind deploy/nginx.conf. 240 callers wait at `/v1/incoming?wait=30`, and nothing
comes for them. Meanwhile Alder sends Birch 70 credit transfers, one a second. Birch accepts each as soon as it is listed.
Expected: all settle, or are refused with 429.
Seen: each time that the callers ask anew, nothing reaches the node for about 10 s. Transfers get 504, or a final RJCT.
`--control` adds `http2_max_concurrent_streams 512` to nginx.
"""

import threading
import time

import front
from banks import Bank, found, later, pacs002, pacs008, transaction, uetr
from net import CONTROL, main


def story(net):
    found(net)
    alder, birch = Bank(net, "alder", "AAAADEFFXXX"), Bank(net, "birch", "BBBBFRPPXXX")
    payee = birch.gateway()
    front.nginx(net, lambda text: "http2_max_concurrent_streams 512;" * CONTROL + text)
    net.network = ("--genesis", net.genesis, "--node", front.URL)
    payer, stop = alder.gateway(), threading.Event()

    def wait(cursor):
        while not stop.is_set():
            status, page = payer.call(f"/v1/incoming?cursor={cursor}&wait=30")
            cursor = page["cursor"] if status == 200 else time.sleep(1) or cursor

    def accept(cursor):
        while not stop.is_set():
            page = payee.inbox(cursor, 2)[1]
            cursor = page.get("cursor", cursor)
            for held in (it for it in page.get("messages", []) if it["kind"] == "pacs.008"):
                later(payee.send, pacs002((held["id"], "ACCP")))

    def send():
        start = time.time()
        status, answer = payer.send(pacs008(transaction(uetr(), "1.00", alder.bic, birch.bic)))
        return answer[0] if status == 200 else status, round(time.time() - start, 1)

    threading.Thread(target=accept, args=[payee.now()], daemon=True).start()
    cursor = payer.must("/v1/incoming?cursor=now")["cursor"]
    for _ in range(240):
        threading.Thread(target=wait, args=[cursor], daemon=True).start()
    sent = [time.sleep(1) or later(send) for _ in range(70)]
    answers = [it.result() for it in sent]
    stop.set()
    failed = [it for it in answers if it[0] not in ("ACSC", 429)]
    print("the longest took", max(it[1] for it in answers), "s; failed:", failed)
    return (
        failed and f"{len(failed)} of 70 credit transfers were rejected for good, or got no outcome"
    )


main(story)
