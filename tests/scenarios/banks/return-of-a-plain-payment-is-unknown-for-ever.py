"""A pacs.004 for a payment that never was a hold gets 503 `unknown` for ever, and the manual says to send it again.

Promise: docs/iso20022.md, "Returns": "A pacs.004 pays back a payment that you have received", which may be named by
"`OrgnlUETR` or `OrgnlTxId`, with `OrgnlIntrBkSttlmAmt`, and the payer in `InstdAgt`". After a 5xx: "Send the same message again".
Steps: Alder's pacs.008 pays Birch at once, since Birch has not published its key yet. Birch publishes it, and returns the payment
by its UETR, amount and payer. It repeats that five times. It does the same for a UETR that nobody has used.
Expected: ACSC for the first, and a 4xx for the second. Any answer that is final will do.
Seen: 503 `unknown` each time, "no node shows that the payment has settled", while the same gateway's /v1/incoming proves
the first to be settled and the second to be unpaid.
--control has Birch publish its key first, and leaves out the unused UETR.
"""

import time

from banks import Bank, agent, found, offer, pacs004, pacs008, repayment, transaction, uetr
from net import CONTROL, expect, main


def story(net):
    found(net, "--accounts", 100, block_ms=200)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF", key=CONTROL)
    payer, payee, paid = alder.gateway(), birch.gateway(), uetr()
    sent = offer(
        payer, payee, pacs008(transaction(paid, "125.50", alder.bic, birch.bic)), payee.now()
    )[0]
    expect(sent == (200, ["ACSC"]), f"not paid: {sent}")
    net.do("member", "key", "--from", "birch")
    stuck = []
    for what, name in [("the paid", paid)] + [("an unused", uetr())] * (not CONTROL):
        ids = f'<OrgnlUETR>{name}</OrgnlUETR><OrgnlIntrBkSttlmAmt Ccy="EUR">125.50</OrgnlIntrBkSttlmAmt>'
        message = pacs004(
            repayment("THEIR-MSG-1", "125.50", "R1", ids, agent("InstdAgt", alder.bic))
        )
        answers = [(payee.send(message), time.sleep(2))[0] for _ in range(5)]
        status, proved = payee.call(f"/v1/incoming/{alder.id}/{name}")
        print(
            f"{what} UETR: {answers[-1]}\n  /v1/incoming: {status} {proved.get('outcome') or proved['error']['code']}"
        )
        stuck += [what] * all(status >= 500 for status, _ in answers)
    return stuck and f"a return of {' and of '.join(stuck)} UETR never gets a final answer"


main(story)
