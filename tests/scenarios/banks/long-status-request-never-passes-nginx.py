"""Behind the project's nginx, a pacs.028 about many transfers gets 503 however often it is sent.

Promise: docs/iso20022.md: a message may have 10,000 transactions, and in a pacs.028 "Each `TxInf` gets `ACSC`, `RJCT`
with its reason, or `PDNG`". After a 5xx, "Send the same message again". deploy/nginx.conf answers a client that is over
its rate with "the node's own form of busy, so that clients wait or go elsewhere".
Steps: Alder's gateway names one node, behind deploy/nginx.conf, and pays Birch 3,000 credit transfers. It restarts. The
bank then asks about them all in one pacs.028, up to eight times, with 3 s of rest before each.
Expected: one of those gets 3,000 times ACSC. At the proxy's 500 requests a second that takes 6 s.
Seen: each gets 503 `busy` within a few seconds. No try goes on from where the last one ended.
`--control` names the node itself.
"""

import time

import front
from banks import Bank, enquiry, found, later, pacs002, pacs008, pacs028, transaction, uetr
from net import CONTROL, expect, main

COUNT = 3000


def story(net):
    found(net)
    alder, birch = Bank(net, "alder", "AAAADEFFXXX"), Bank(net, "birch", "BBBBFRPPXXX")
    payee = birch.gateway()
    front.nginx(net)
    if not CONTROL:
        net.network = ("--genesis", net.genesis, "--node", front.URL)
    payer, cursor, held = alder.gateway("--answer-within", 20), payee.now(), []
    names = [uetr() for _ in range(COUNT)]
    sent = later(
        payer.send, pacs008(*(transaction(it, "0.10", alder.bic, birch.bic) for it in names))
    )
    while len(held) < COUNT:
        messages, cursor = payee.receive(cursor)
        held += [(it["id"], "ACCP") for it in messages if it["kind"] == "pacs.008"]
    payee.send(pacs002(*held))
    expect(sent.result() == (200, ["ACSC"] * COUNT), "the transfers did not settle")
    payer.restart()
    for _ in range(8):
        time.sleep(3)
        start, (status, answer) = (
            time.time(),
            payer.send(pacs028(*(enquiry(it, "0.10") for it in names))),
        )
        print(
            f"{status} after {time.time() - start:.1f} s:",
            set(answer) if status == 200 else answer["error"]["message"],
        )
        if status == 200:
            return None
    return "eight tries of one pacs.028 all failed"


main(story)
