"""`member add` lists a sort code as people write it, and every payment to that bank is then rejected for good.

Promise (docs/members.md): "An agent is a BIC, or a clearing system with a member id". CNOR (docs/iso20022.md) means "The agent is
not listed". `member import` and a gateway's directory refuse this same id, since it can match no message.

Steps: the issuer runs `member add birch --agent GBDSC:20-00-00`. Alder pays the member id 200000 of GBDSC, as ISO 20022 writes it.
Expected: the command refuses the id, or the payment settles, or it gets 400.
Seen: the command passes with no warning. The payment gets RJCT CNOR, which is final. AUBSB:062-001, USABA:21040099 and
USABA:2.1E+07 are listed too.
--control lists GBDSC:200000.
"""

from banks import Bank, accepted, found, pacs008, transaction, uetr
from net import CONTROL, expect, main


def story(net):
    found(net)
    alder, birch = Bank(net, "alder", "AAAAGB2L"), Bank(net, "birch", None)
    typed = "GBDSC:200000" if CONTROL else "GBDSC:20-00-00"
    status, out = net.cli(
        "member", "add", "birch", "--agent", typed, "--from", "test:0", *net.network
    )
    if status:
        return expect(
            not CONTROL and out["error"]["code"] in ("usage", "bad_input", "refused"),
            f"member add: {out}",
        )
    answer = accepted(
        alder.gateway(),
        birch.gateway(),
        pacs008(transaction(uetr(), "10.00", alder.bic, "GBDSC:200000")),
    )
    if answer == (200, ["RJCT CNOR"]):
        return f"{typed} was listed, and a payment to 200000 was rejected for good"
    expect(answer == (200, ["ACSC"]) or answer[0] == 400, f"another answer: {answer}")


main(story)
