"""The camt.053 entry of a credit transfer with no UETR has no id that the paying bank has sent or been told.

Promise (docs/iso20022.md, "Statements"): `ClrSysRef` and `UETR` hold "The payment's reference. Match entries by this".
The same page says that such a transaction's reference is "the text AGENT/TXID".

Steps: Alder pays with a TxId and no UETR, as in SEPA and RTP. It compares its statement's entry with its pacs.008 and the pacs.002
that it got. Birch returns the payment by its inbox id, and Alder compares that pacs.004 too.
Expected: each shares some id with one of those two messages.
Seen: neither does. ClrSysRef is a hash that the pacs.002 lacks, and AcctSvcrRef is that of the acceptance, where the pacs.002 has
that of the hold. The pacs.004 has that hash, and Birch's inbox id as OrgnlMsgId. For a direct payment, as in release 0.4.1, the
two AcctSvcrRef agree. A JSON look-up of each transaction is the only way to learn the hash.
--control gives the transaction a UETR.
"""

import xml.etree.ElementTree as Tree

from banks import later, pacs002, pacs004, pacs008, pair, repayment, transaction, uetr
from net import CONTROL, expect, main

IDS = {"MsgId", "InstrId", "EndToEndId", "TxId", "UETR", "ClrSysRef", "AcctSvcrRef"}


def ids(element):
    named = (it for it in element.iter() if it.tag.split("}")[1].removeprefix("Orgnl") in IDS)
    return {it.text.replace("-", "") for it in named}


def story(net):
    _, _, at_alder, at_birch = pair(net)
    start = at_alder.must("/v1/account")["height"] + 1
    message = pacs008(
        transaction(uetr() if CONTROL else "TX20270104A1", "10.00", "AAAADEFF", "BBBBFRPP")
    )
    cursor, own = at_birch.now(), at_alder.now()
    sent = later(at_alder.must, "/v1/iso20022", message)
    held = at_birch.receive(cursor)[0][0]
    expect(
        at_birch.send(pacs002((held["id"], "ACCP"))) == (200, ["ACSC"]),
        "the transfer did not settle",
    )
    known = ids(Tree.fromstring(message)) | ids(Tree.fromstring(sent.result()))
    expect(
        at_birch.send(pacs004(repayment(held["id"], "10.00", "RETURN-1"))) == (200, ["ACSC"]),
        "the return did not settle",
    )
    returned = Tree.fromstring(at_alder.receive(own)[0][0]["xml"])
    statement = Tree.fromstring(
        at_alder.must(f"/v1/statement?from={start}", headers={"Accept": "application/xml"})
    )
    debits = [
        it for it in statement.iterfind(".//{*}Ntry") if it.findtext("{*}CdtDbtInd") == "DBIT"
    ]
    expect(len(debits) == 1, "the statement has not one debit")
    print("known:", sorted(known))
    found = {"the statement's debit": ids(debits[0]), "the return": ids(returned)}
    return "; ".join(
        f"{what} has only {sorted(it)}" for what, it in found.items() if not it & known
    )


main(story)
