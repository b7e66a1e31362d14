"""A transfer to a BIC that the register lacks is paid to any account that has the same letters as a member id.

Promise: docs/members.md: after `member remove AGENT`, "the agent can no longer be paid". The specification: an agent is a BIC, or
a clearing system and a member id, and a client "pays an agent's current account". docs/iso20022.md: CNOR if "the agent is not listed".
Steps: bank B has the BIC BRCHSGSG. A clearing system that names its members by their BICs has the agent SGIBG:BRCHSGSG, which the
issuer lists for C, as B's settlement bank there. The issuer removes B's BIC. A sends a transfer whose CdtrAgt is that BIC and nothing else.
Expected: RJCT CNOR.
Seen: C's inbox lists the transfer with the customers' names and no problem, and it settles with C. With no message key, C would be paid at once.
While both agents are listed, every transfer to B's BIC is rejected for good as CNOR, since the two "have different accounts".
--control lists SGIBG:7171 for C.
"""

from banks import Bank, brief, found, later, pacs002, pacs008, transaction, uetr
from net import CONTROL, main


def story(net):
    found(net)
    alder, birch, cedar = (
        Bank(net, *it)
        for it in (("alder", "ALDRSGSG"), ("birch", "BRCHSGSG"), ("cedar", "CEDRSGSG"))
    )
    if net.cli(
        "member",
        "add",
        "cedar",
        "--agent",
        f"SGIBG:{7171 if CONTROL else birch.bic}",
        "--from",
        "test:0",
        *net.network,
    )[0]:
        return None
    payer, other = alder.gateway(), cedar.gateway()
    net.do("member", "remove", birch.bic, "--from", "test:0")
    cursor, before = other.now(), cedar.balance()
    sent = later(payer.send, pacs008(transaction(uetr(), "100.00", alder.bic, birch.bic)))
    for it in other.inbox(cursor, 3)[1]["messages"]:
        print("C's inbox:", brief(it), other.send(pacs002((it["id"], "ACCP"))))
    print(f"A is told {sent.result()}, and C has gained {cedar.balance() - before}")
    if cedar.balance() != before:
        return "the transfer to B's removed BIC is paid to C"


main(story)
