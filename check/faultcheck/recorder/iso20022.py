"""Writes a pacs.008. Like a real resend, each has a message id and a time of its own."""

from datetime import UTC, datetime
from typing import Any
from uuid import uuid4

CURRENCY = "EUR"


def decimal(cents: int) -> str:
    return f"{cents // 100}.{cents % 100:02}"


def message(sender: str, transactions: list[dict[str, Any]], total: int) -> str:
    time = datetime.now(UTC).isoformat(timespec="milliseconds")
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>'
        f"<GrpHdr><MsgId>{uuid4().hex}</MsgId><CreDtTm>{time}</CreDtTm>"
        f"<NbOfTxs>{len(transactions)}</NbOfTxs><CtrlSum>{decimal(total)}</CtrlSum>"
        "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
        f"{''.join(_transaction(sender, it, time) for it in transactions)}"
        "</FIToFICstmrCdtTrf></Document>"
    )


def _transaction(sender: str, it: dict[str, Any], time: str) -> str:
    return (
        "<CdtTrfTxInf>"
        f"<PmtId><EndToEndId>NOTPROVIDED</EndToEndId><UETR>{it['reference']}</UETR></PmtId>"
        f'<IntrBkSttlmAmt Ccy="{it["currency"]}">{decimal(it["amount"])}</IntrBkSttlmAmt>'
        f"<AccptncDtTm>{time}</AccptncDtTm><ChrgBr>SLEV</ChrgBr>"
        f"<Dbtr/><DbtrAgt><FinInstnId><BICFI>{sender}</BICFI></FinInstnId></DbtrAgt>"
        f"<CdtrAgt><FinInstnId><BICFI>{it['agent']}</BICFI></FinInstnId></CdtrAgt><Cdtr/>"
        "</CdtTrfTxInf>"
    )
