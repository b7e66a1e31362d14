"""A bank may pay under a branch's BIC, but nothing that names that BIC then finds the bank.

Promises (docs/iso20022.md): a pacs.004 names "the payer in InstdAgt". For another bank's transfer, a pacs.028 gives "its UETR or
TxId, with the amount and the payer's DbtrAgt", and gets PDNG only "if no node shows a final status".

Steps: the register lists AAAADEFF. That bank pays with the debtor agent AAAADEFF500, which its gateway takes for its own.
The paid bank quotes that agent in a pacs.028, a camt.029 and a pacs.004.
Expected: ACSC, ACTC and ACSC. Or the gateway refuses the pacs.008.
Seen: the settled transfer is PDNG for ever. The camt.029 gets 400, "the register lacks AAAADEFF500". The return gets 400,
"InstdAgt is not the bank that made the payment". A new payment to that branch gets RJCT CNOR, which is final.
--control pays under AAAADEFFXXX.
"""

from banks import (
    accepted,
    agent,
    created,
    document,
    enquiry,
    pacs004,
    pacs008,
    pacs028,
    pair,
    repayment,
    transaction,
    uetr,
)
from net import CONTROL, expect, main

PAYER, BIRCH = "AAAADEFFXXX" if CONTROL else "AAAADEFF500", "BBBBFRPP"


def story(net):
    _, _, at_alder, at_birch = pair(net)
    name, cursor = uetr(), at_birch.now()
    paid = accepted(at_alder, at_birch, pacs008(transaction(name, "10.00", PAYER, BIRCH)))
    if paid[0] == 400 and not CONTROL:
        return None
    expect(paid == (200, ["ACSC"]), f"the transfer did not settle: {paid}")
    held, quoted = at_birch.receive(cursor)[0][0], f"<OrgnlUETR>{name}</OrgnlUETR>"
    parties = f"<Assgnr>{agent('Agt', BIRCH)}</Assgnr><Assgne>{agent('Agt', PAYER)}</Assgne>"
    resolution = (
        f"<Assgnmt><Id>CASE-1</Id>{parties}{created()}</Assgnmt><Sts><Conf>PDCR</Conf></Sts>"
    )
    resolution += f"<CxlDtls><TxInfAndSts>{quoted}</TxInfAndSts></CxlDtls>"
    asked = [
        ("pacs.028", "ACSC", pacs028(enquiry(name, "10.00", PAYER))),
        ("camt.029", "ACTC", document("camt.029.001.09", "RsltnOfInvstgtn", resolution)),
        (
            "pacs.004",
            "ACSC",
            pacs004(repayment(held["id"], "10.00", "RETURN-1", quoted, agent("InstdAgt", PAYER))),
        ),
    ]
    answers = [(kind, right, at_birch.send(message)) for kind, right, message in asked]
    return "; ".join(
        f"the {kind} got {answer}" for kind, right, answer in answers if answer != (200, [right])
    )


main(story)
