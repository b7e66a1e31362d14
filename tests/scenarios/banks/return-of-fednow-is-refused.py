"""A return as FedNow and Fedwire write it gets 400.

Promise (docs/iso20022.md): the gateway "takes a bank's ISO 20022 messages". That page allows another version only "if it holds
nothing that this one lacks", so this is the refusal of an ordinary message, and breaks no stated rule.

Steps: Birch returns a payment by a pacs.004.001.10, whose RtrChain names the two customers' accounts. All twelve public
samples of those two systems have this form. Their pacs.008, camt.056, camt.029 and pacs.028 are taken.
Expected: ACSC, and the payer can read the return.
Seen: 400, "it is no valid pacs.004.001.09: TxInf/RtrChain needs Cdtr before DbtrAcct". No order of the elements mends it.
--control leaves the two accounts out.
"""

from banks import agent, pacs004, pacs008, pair, repayment, settle, transaction, uetr
from net import CONTROL, expect, main

ALDER, BIRCH = "USABA:110000013", "USABA:120000016"


def party(role, name):
    return f"<{role}><Pty><Nm>{name}</Nm></Pty></{role}>"


def account(role, number):
    return "" if CONTROL else f"<{role}><Id><Othr><Id>{number}</Id></Othr></Id></{role}>"


def story(net):
    _, _, at_alder, at_birch = pair(net, ALDER, BIRCH)
    name = uetr()
    held = settle(at_alder, at_birch, pacs008(transaction(name, "10.00", ALDER, BIRCH)))
    chain = party("Dbtr", "Cafe Bleu") + account("DbtrAcct", 4401) + agent("DbtrAgt", BIRCH)
    chain += agent("CdtrAgt", ALDER) + party("Cdtr", "Ann Lee") + account("CdtrAcct", 7702)
    rest = f"{agent('InstgAgt', BIRCH)}{agent('InstdAgt', ALDER)}<RtrChain>{chain}</RtrChain>"
    message = pacs004(
        repayment(held["id"], "10.00", "RETURN-1", f"<OrgnlUETR>{name}</OrgnlUETR>", rest)
    )
    cursor = at_alder.now()
    answer = at_birch.send(message.replace("pacs.004.001.09", "pacs.004.001.10"))
    if answer[0] == 400:
        return f"the return was refused: {answer[1]['error']['message']}"
    expect(answer == (200, ["ACSC"]), f"another answer: {answer}")
    return "xml" not in at_alder.receive(cursor)[0][0] and "the payer cannot read the return"


main(story)
