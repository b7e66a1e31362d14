"""The acceptances of FedNow, RTP and Pix get 400, and the accepted transfer is then rejected for good.

Promise (docs/iso20022.md): the gateway "takes a bank's ISO 20022 messages". That page does say that TxSts is ACCP or RJCT, so
this is the refusal of an ordinary message, and breaks no stated rule.

Steps: Birch accepts three transfers by their inbox ids. It says ACTC as in FedNow and RTP, ACWP as FedNow does where the
account is credited later, and ACSP as in Pix.
Expected: ACSC. Each of these codes says that the paid bank takes the payment.
Seen: 400 for each. Seven seconds later the payer gets RJCT AB05.
--control says ACCP each time.
"""

from banks import later, pacs002, pacs008, pair, transaction, uetr
from net import CONTROL, main


def story(net):
    _, _, at_alder, at_birch = pair(net)
    cursor, tries = at_birch.now(), []
    for code in "ACTC", "ACWP", "ACSP":
        sent = later(at_alder.send, pacs008(transaction(uetr(), "10.00", "AAAADEFF", "BBBBFRPP")))
        held = []
        while not held:
            messages, cursor = at_birch.receive(cursor)
            held = [it for it in messages if it["kind"] == "pacs.008"]
        answer = at_birch.send(
            pacs002((held[0]["id"], "ACCP")).replace(">ACCP<", f">{'ACCP' if CONTROL else code}<")
        )
        tries.append((code, answer[0], sent))
    return "; ".join(
        f"{code} got {status}, and the payer {sent.result()[1]}"
        for code, status, sent in tries
        if status != 200
    )


main(story)
