"""A pacs.028 about a return that was rejected gets a report which names that return and says ACSC.

Promise: docs/iso20022.md, "Status requests": "Each TxInf gets ACSC, RJCT with its reason, or PDNG if no node shows a final
status". "Returns": ACSC means that "the money is back with the account that paid it".
Steps: A pays B EUR 100, and B spends it. B's pacs.004 is rejected with AM04. B asks with a pacs.028 that names the return as the
gateway's own report on it does: the pacs.004's MsgId and name, its RtrId as OrgnlInstrId, and the UETR. OrgnlTxRef has the amount
and the DbtrAgt of the original, as in the pacs.004's schema.
Expected: RJCT, PDNG, or a 400 that says that only credit transfers can be asked about.
Seen: OrgnlMsgNmId pacs.004.001.09, OrgnlInstrId RETURN-1 and ACSC. A bank that asks after a 504 books a return that was never
paid. By the code, a request about a camt.056, which is what SEPA uses pacs.028 for, gets ACSC in the same way.
--control lets B keep the money, so that the return settles.
"""

from banks import (
    Bank,
    Tree,
    agent,
    found,
    pacs004,
    pacs008,
    pacs028,
    repayment,
    settle,
    transaction,
    uetr,
)
from net import CONTROL, expect, main


def story(net):
    found(net)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF", amount=1)
    payer, payee, name = alder.gateway(), birch.gateway(), uetr()
    paid = settle(payer, payee, pacs008(transaction(name, "100.00", alder.bic, birch.bic)))
    if not CONTROL:
        net.do(
            "transfer",
            "--from",
            "birch",
            "--to",
            "test:900",
            "--amount",
            9000,
            "--reference",
            "SPENT",
        )
    message = pacs004(repayment(paid["id"], "100.00", "RETURN-1", f"<OrgnlUETR>{name}</OrgnlUETR>"))
    returned = payee.send(message)
    expect(returned == (200, ["ACSC" if CONTROL else "RJCT AM04"]), f"the return: {returned}")
    group = f"<OrgnlMsgId>{Tree.fromstring(message).findtext('.//{*}MsgId')}</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId>"
    original = f'<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">100.00</IntrBkSttlmAmt>{agent("DbtrAgt", alder.bic)}</OrgnlTxRef>'
    ids = f"<OrgnlGrpInf>{group}</OrgnlGrpInf><OrgnlInstrId>RETURN-1</OrgnlInstrId><OrgnlUETR>{name}</OrgnlUETR>"
    status, report = payee.call("/v1/iso20022", pacs028(f"<TxInf>{ids}{original}</TxInf>"))
    said = (
        [
            Tree.fromstring(report).findtext(f".//{{*}}{it}")
            for it in ("OrgnlMsgNmId", "OrgnlInstrId", "TxSts")
        ]
        if status == 200
        else report
    )
    print(f"the return got {returned[1]}, and the pacs.028 {status} {said}")
    if (
        status == 200
        and said[0].startswith("pacs.004")
        and said[2] == "ACSC"
        and returned[1] != ["ACSC"]
    ):
        return "the report calls a rejected return settled"


main(story)
