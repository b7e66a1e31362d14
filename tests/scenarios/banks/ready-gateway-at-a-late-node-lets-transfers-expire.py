"""A gateway whose node stays about a second behind passes /readyz for ever, and answers every ISO 20022 message with 504.

Promise (docs/gateway.md, "Monitoring"): /readyz means "The gateway can pay. Give this route to the load balancer". Its one stated
exception is the first 20 s of a halt.

Steps: blocks take 100 ms. Birch has two gateways. The second names a follower whose link has a round trip of 600 ms, and which so
stays some ten blocks behind. After 25 s, Birch reads three transfers at its first gateway, and accepts each at its second.
Expected: the second gateway fails /readyz, or the transfers settle.
Seen: /readyz is 200 throughout, though the follower's own is 503. Each acceptance waits 8 s for "the present register" and gets
504. By then the transfer's 7 s are over, so no other copy can save it, and the payer gets RJCT AB05.
--control leaves the link's delay out.
"""

import time

from banks import later, pacs002, pacs008, pair, transaction, uetr
from net import BASE, CONTROL, main
from relay import Relay


def story(net):
    _, birch, at_alder, at_birch = pair(net)
    link = Relay(BASE + 20, BASE)
    ports = "--p2p", f"127.0.0.1:{BASE + 2}", "--api", f"127.0.0.1:{BASE + 3}"
    net.must(
        "init",
        "--home",
        net.home(1),
        "--genesis",
        net.genesis,
        "--peers",
        f"127.0.0.1:{BASE + 20}",
        *ports,
    )
    net.start(1)
    net.until("the follower is ready", lambda: net.get(1, "/readyz")[0] == 200)
    second = birch.gateway(nodes=[1])
    link.delay = 0 if CONTROL else 0.3
    time.sleep(25)
    lost = 0
    for _ in range(3):
        cursor, before = at_birch.now(), second.call("/readyz")[0]
        sent = later(at_alder.send, pacs008(transaction(uetr(), "10.00", "AAAADEFF", "BBBBFRPP")))
        held = next(it for it in at_birch.receive(cursor)[0] if it["kind"] == "pacs.008")
        answer, after = second.send(pacs002((held["id"], "ACCP"))), second.call("/readyz")[0]
        print(
            f"{net.height(0) - net.height(1)} blocks behind, ready {before} {after}, answer {answer[0]}, payer {sent.result()}"
        )
        lost += (
            before == after == 200 and answer[0] >= 500 and sent.result() == (200, ["RJCT AB05"])
        )
    return (
        lost == 3
        and "a gateway that was ready throughout let three of three accepted transfers expire"
    )


main(story)
