"""At a gateway that sends credit transfers, one rejection raises KeyturnGatewayRejections, however many settle.

Promise: docs/runbook.md, KeyturnGatewayRejections: "For two minutes, over one payment was rejected for every ten that
settled."
Steps: Prometheus runs with deploy/. For 150 s Alder sends Birch credit transfers, which Birch accepts. After the first
40, one transaction has a wrong currency.
Expected: no such alert, since over 100 have settled for the one that was rejected.
Seen: it fires. The rule counts no credit transfer as settled.
`--control` pays a bank with no message key, which is paid at once.
"""

import time

from banks import Bank, found, pacs008, settle, transaction, uetr
from net import BASE, CONTROL, expect, main
from watch import Prometheus


def story(net):
    found(net)
    alder, birch = (
        Bank(net, "alder", "AAAADEFFXXX"),
        Bank(net, "birch", "BBBBFRPPXXX", key=not CONTROL),
    )
    payer, payee = alder.gateway("--answer-within", 20), birch.gateway()
    watch, settled = Prometheus(net, BASE + 1, payer.port), 0

    def one():
        return pacs008(transaction(uetr(), "0.01", alder.bic, birch.bic))

    def pay():
        nonlocal settled
        expect(payer.send(one()) == (200, ["ACSC"]), "it did not settle") if CONTROL else settle(
            payer, payee, one()
        )
        settled += 1

    while settled < 40:
        pay()
    expect(payer.send(one().replace("EUR", "USD")) == (200, ["RJCT AM03"]), "it was not rejected")
    end = time.time() + 150
    while time.time() < end:
        pay()
    fired = watch.fired()
    print(f"{settled} settled, 1 rejected; fired: {fired}")
    return (
        "KeyturnGatewayRejections" in fired
        and f"the alert fired for one rejection in {settled + 1}"
    )


main(story)
