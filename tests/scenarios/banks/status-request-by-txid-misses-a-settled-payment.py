"""A transaction that has both a TxId and a UETR cannot be found by its TxId.

Promises (docs/iso20022.md): a pacs.028 about your own transaction gives "`OrgnlUETR` or `OrgnlTxId`", and one about another bank's
"its UETR or `TxId`". It gets PDNG "if no node shows a final status". A return may also give "`OrgnlUETR` or `OrgnlTxId`".

Steps: Alder pays with a TxId, which SEPA and RTP require, and also a UETR, which they allow. The transfer settles. Each bank asks
about it by the TxId, with the amount and the debtor agent. Birch then returns it by the same fields.
Expected: ACSC each time, or a 400 that asks for the UETR.
Seen: PDNG for both banks, for ever. The return gets 503 `unknown`, which the manual says to send again.
--control leaves the UETR out of the pacs.008.
"""

from banks import (
    agent,
    enquiry,
    pacs004,
    pacs008,
    pacs028,
    pair,
    repayment,
    settle,
    transaction,
    uetr,
)
from net import CONTROL, main

ALDER, NAME = "AAAADEFF", "TX20270104A1"


def story(net):
    _, _, at_alder, at_birch = pair(net)
    message = pacs008(transaction(NAME, "10.00", ALDER, "BBBBFRPP"))
    held = settle(
        at_alder,
        at_birch,
        message if CONTROL else message.replace("</TxId>", f"</TxId><UETR>{uetr()}</UETR>"),
    )
    net.blocks(10)
    quoted = (
        f"<OrgnlTxId>{NAME}</OrgnlTxId><OrgnlIntrBkSttlmAmt Ccy='EUR'>10.00</OrgnlIntrBkSttlmAmt>"
    )
    answers = {
        "the payer's pacs.028": at_alder.send(pacs028(enquiry(NAME, "10.00", ALDER))),
        "the paid bank's pacs.028": at_birch.send(pacs028(enquiry(NAME, "10.00", ALDER))),
        "the return": at_birch.send(
            pacs004(
                repayment(held["sent_as"], "10.00", "RETURN-1", quoted, agent("InstdAgt", ALDER))
            )
        ),
    }
    wrong = {what: it for what, it in answers.items() if it != (200, ["ACSC"]) and it[0] != 400}
    return "; ".join(
        f"{what} got {status} {it if status == 200 else it['error']['code']}"
        for what, (status, it) in wrong.items()
    )


main(story)
