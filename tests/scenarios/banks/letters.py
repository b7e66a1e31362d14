"""What a bank's own program needs beside sealing.py: a document's content, its commitment and its order's reference."""

import os
import uuid
import xml.etree.ElementTree as Tree
from decimal import Decimal
from xml.sax.saxutils import escape

import sealing
from sealing import sized

from keyturn.hashing import digest
from keyturn.interbank import ToHold, ToPay, ToTell

FREE = {
    "pacs.008": [
        "PmtId/InstrId",
        "PmtId/ClrSysRef",
        "SttlmPrty",
        "SttlmTmIndctn",
        "SttlmTmReq",
        "AccptncDtTm",
        "IntrBkSttlmDt",
    ],
    "pacs.004": [
        "GrpHdr",
        "SplmtryData",
        "TxInf/IntrBkSttlmDt",
        "TxInf/SttlmPrty",
        "TxInf/SttlmTmIndctn",
        "TxInf/ClrSysRef",
    ],
    "camt.056": ["Assgnmt/Id", "Assgnmt/CreDtTm", "CtrlData"],
}


def local(element):
    return element.tag.rpartition("}")[2]


def written(element, path, free):
    name, text = local(element), " ".join((element.text or "").split())
    if name == "BICFI" and len(text) == 8:
        text += "XXX"
    elif "Ccy" in element.attrib:
        text = f"{Decimal(text).normalize():f}"
    inner = escape(text, {'"': "&quot;"}) + "".join(
        written(it, f"{path}/{local(it)}", free) for it in element
    )
    attributes = "".join(f' {key}="{value}"' for key, value in sorted(element.attrib.items()))
    return (
        "" if path in free or not (inner or attributes) else f"<{name}{attributes}>{inner}</{name}>"
    )


def content(kind, document):
    """By docs/specification/clients.md, "The commitment", for plain documents with a UETR."""
    parts = list(Tree.fromstring(document)[0])
    if kind == "pacs.008":
        header, parts = parts[0], list(parts[1])
        lacked = {"InstgAgt", "InstdAgt", "PmtTpInf"} - set(map(local, parts))
        parts += [it for it in header if local(it) in lacked]
    return "".join(written(it, local(it), FREE[kind]) for it in sorted(parts, key=local))


def commit(salt, kind, text):
    return digest("message-commitment", salt + sized(kind.encode()) + sized(text.encode()))


def letter(kind, document, purpose, reference):
    salt = os.urandom(32)
    return (
        sealing.plaintext(kind, document, salt),
        purpose,
        reference,
        commit(salt, kind, content(kind, document)),
    )


def credit(document, units, name):
    return letter("pacs.008", document, ToHold(units), uuid.UUID(name).bytes)


def repaid(document, units, payer, name, attempt=1):
    """A return to the bank `payer` of the payment with the UETR `name`."""
    named = bytes.fromhex(payer.id) + uuid.UUID(name).bytes + b"\0" + attempt.to_bytes(4, "little")
    return letter(
        "pacs.004",
        document,
        ToPay(units),
        bytes.fromhex("ff726574726e") + digest("return", named)[:10],
    )


def told(document, receiver, own_id):
    named = sized(b"camt.056") + bytes.fromhex(receiver.id) + sized(own_id.encode())
    return letter(
        "camt.056", document, ToTell(), bytes.fromhex("ff6e6f746573") + digest("tell", named)[:10]
    )
