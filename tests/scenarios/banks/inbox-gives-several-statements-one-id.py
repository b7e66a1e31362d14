"""Payments of one block reach the inbox as different camt.053 statements with one and the same Stmt/Id.

Promise (docs/iso20022.md): the inbox lists "A payment that came with no message" as a camt.053, and says "Book it". In ISO 20022,
Stmt/Id identifies a statement uniquely. Importers drop what has the account, statement id and line number of an earlier import.

Steps: Alder makes three plain payments to Birch in one block. Birch reads its inbox.
Expected: three statement ids, or one statement with three entries.
Seen: three statements of one entry each, all with the id HEIGHT-HEIGHT. Such an importer books one payment of the three.
--control makes the payments in three blocks.
"""

import xml.etree.ElementTree as Tree

from banks import pair, uetr
from net import CONTROL, expect, main


def story(net):
    _, birch, at_alder, at_birch = pair(net)
    cursor = at_birch.now()
    payments = [
        {"reference": uetr(), "to": birch.id, "amount": amount} for amount in ("100", "200", "300")
    ]
    for some in [[it] for it in payments] if CONTROL else [payments]:
        expect(
            at_alder.must("/v1/atomic", {"payments": some})["outcome"] == "settled",
            "a payment did not settle",
        )
    statements = []
    while sum(len(it.findall("{*}Ntry")) for it in statements) < 3:
        messages, cursor = at_birch.receive(cursor)
        statements += [Tree.fromstring(it["xml"]).find(".//{*}Stmt") for it in messages]
    ids = [it.findtext("{*}Id") for it in statements]
    return len(set(ids)) < len(ids) and f"different statements have the ids {ids}"


main(story)
