"""Writes a bank's messages. Like a real resend, each has a message id and a time of its own."""

from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any
from uuid import uuid4

CURRENCY = "EUR"
# Every customer has it, so that one search finds them all.
SURNAME = "Quillfeather"


def decimal(cents: int) -> str:
    return f"{cents // 100}.{cents % 100:02}"


def customers(uetr: str) -> list[str]:
    """The names of a transaction's debtor and creditor."""
    return [f"Ann {SURNAME} {uetr[:8]}", f"Bo {SURNAME} {uetr[-8:]}"]


def _transfers(sender: str, transactions: list[dict[str, Any]], total: int) -> str:
    sums = f"<NbOfTxs>{len(transactions)}</NbOfTxs><CtrlSum>{decimal(total)}</CtrlSum>"
    body = _header(sums + _CLEARED) + "".join(_transaction(sender, it) for it in transactions)
    return _document("pacs.008.001.08", "FIToFICstmrCdtTrf", body)


def _transaction(sender: str, it: dict[str, Any]) -> str:
    debtor, creditor = customers(it["reference"])
    return (
        "<CdtTrfTxInf>"
        f"<PmtId><EndToEndId>NOTPROVIDED</EndToEndId><UETR>{it['reference']}</UETR></PmtId>"
        f'<IntrBkSttlmAmt Ccy="{it["currency"]}">{decimal(it["amount"])}</IntrBkSttlmAmt>'
        f"<AccptncDtTm>{_time()}</AccptncDtTm><ChrgBr>SLEV</ChrgBr>"
        f"<Dbtr><Nm>{debtor}</Nm></Dbtr>{_agent('DbtrAgt', sender)}"
        f"{_agent('CdtrAgt', it['agent'])}<Cdtr><Nm>{creditor}</Nm></Cdtr>"
        "</CdtTrfTxInf>"
    )


def _answer(_sender: str, message: str, code: str | None) -> str:
    """With no code it accepts."""
    declined = f"<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>{code}</Cd></Rsn></StsRsnInf>"
    verdict = declined if code else "<TxSts>ACCP</TxSts>"
    body = f"{_header()}<TxInfAndSts>{_about(message)}{verdict}</TxInfAndSts>"
    return _document("pacs.002.001.10", "FIToFIPmtStsRpt", body)


def _return(_sender: str, message: str, reference: str, name: str, amount: int) -> str:
    body = (
        f"{_header(f'<NbOfTxs>1</NbOfTxs>{_CLEARED}')}<TxInf><RtrId>{name}</RtrId>"
        f"{_about(message)}<OrgnlUETR>{reference}</OrgnlUETR>"
        f'<RtrdIntrBkSttlmAmt Ccy="{CURRENCY}">{decimal(amount)}</RtrdIntrBkSttlmAmt>'
        "<RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn>"
        f"<AddtlInf>{customers(reference)[1]} agrees</AddtlInf></RtrRsnInf></TxInf>"
    )
    return _document("pacs.004.001.09", "PmtRtr", body)


def _enquiry(_sender: str, references: list[str]) -> str:
    asked = "".join(f"<TxInf><OrgnlUETR>{it}</OrgnlUETR></TxInf>" for it in references)
    return _document("pacs.028.001.03", "FIToFIPmtStsReq", _header() + asked)


def _recall(sender: str, agent: str, name: str, reference: str, **_: str) -> str:
    body = (
        f"{_assignment(sender, agent)}<Undrlyg><TxInf><CxlId>{name}</CxlId>"
        f"<OrgnlUETR>{reference}</OrgnlUETR><CxlRsnInf>"
        f"<AddtlInf>{customers(reference)[0]} asks</AddtlInf></CxlRsnInf></TxInf></Undrlyg>"
    )
    return _document("camt.056.001.08", "FIToFIPmtCxlReq", body)


def _refusal(sender: str, agent: str, name: str, reference: str, **_: str) -> str:
    body = (
        f"{_assignment(sender, agent)}<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts>"
        f"<CxlStsId>{name}</CxlStsId><OrgnlUETR>{reference}</OrgnlUETR></TxInfAndSts></CxlDtls>"
    )
    return _document("camt.029.001.09", "RsltnOfInvstgtn", body)


WRITERS: dict[str, Callable[..., str]] = {
    "pacs.008": _transfers,
    "pacs.002": _answer,
    "pacs.004": _return,
    "pacs.028": _enquiry,
    "camt.056": _recall,
    "camt.029": _refusal,
}
"""Each takes the sender's agent, and the fields that the record has as the call's `body`."""

_CLEARED = "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"


def _document(definition: str, root: str, body: str) -> str:
    namespace = f"urn:iso:std:iso:20022:tech:xsd:{definition}"
    return f'<Document xmlns="{namespace}"><{root}>{body}</{root}></Document>'


def _header(rest: str = "") -> str:
    return f"<GrpHdr><MsgId>{uuid4().hex}</MsgId><CreDtTm>{_time()}</CreDtTm>{rest}</GrpHdr>"


def _assignment(sender: str, receiver: str) -> str:
    return (
        f"<Assgnmt><Id>{uuid4().hex}</Id><Assgnr>{_agent('Agt', sender)}</Assgnr>"
        f"<Assgne>{_agent('Agt', receiver)}</Assgne><CreDtTm>{_time()}</CreDtTm></Assgnmt>"
    )


def _about(message: str) -> str:
    return (
        f"<OrgnlGrpInf><OrgnlMsgId>{message}</OrgnlMsgId>"
        "<OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
    )


def _agent(element: str, bic: str) -> str:
    return f"<{element}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{element}>"


def _time() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds")
