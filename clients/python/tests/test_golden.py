"""The golden chains get their manifests' verdicts. A Rust test reads the same files."""

import json
import re
from dataclasses import dataclass
from pathlib import Path

import pytest

from keyturn import (
    Checkpoint,
    Genesis,
    Header,
    Invalid,
    Order,
    ProofFile,
    Reason,
    Schedule,
    Verifier,
    decode,
    decode_frames,
    verify_history,
)
from keyturn.accounts import AccountProof, StatementPage
from keyturn.blocks import Evidence, Handover
from keyturn.envelopes import EnvelopeProof
from keyturn.history import HeaderRun
from keyturn.log import LogProof
from keyturn.register import RegisterProof

CHAINS = Path(__file__).parents[3] / "golden" / "chains"
CASES = [
    pytest.param(CHAINS / name, case, id=f"{name}/{case['file']}")
    for name in sorted(it.parent.name for it in CHAINS.glob("*/manifest.json"))
    for case in json.loads((CHAINS / name / "manifest.json").read_bytes())["cases"]
]


@dataclass(frozen=True)
class AccountFile:
    header: Header
    proof: AccountProof


@dataclass(frozen=True)
class EnvelopeFile:
    header: Header
    proof: EnvelopeProof


@dataclass(frozen=True)
class RegisterFile:
    header: Header
    proof: RegisterProof


@dataclass(frozen=True)
class LogFile:
    header: Header
    proof: LogProof

    def fate_of(self, order: Order) -> str:
        self.proof.check(self.header, order.sender)
        entry = self.proof.entry
        attempt = entry.attempt_at(order)
        if entry.reason is Reason.CANCELLED:
            return "cancelled"
        if attempt is None:
            return "conflict"
        if entry.outcome.hold:
            return entry.outcome.hold.name.lower()
        return "settled" if entry.settled else "rejected"


def verify(folder: Path, case: dict) -> dict:
    """Returns the figures that the case proves, by their names in the manifest."""
    data = (folder / case["file"]).read_bytes()
    genesis = Genesis.load(folder / (case["file"] if case["kind"] == "genesis" else "genesis.json"))
    handovers = [
        decode(Handover, (folder / name).read_bytes()) for name in case.get("handovers", [])
    ]
    schedule = Schedule(genesis)
    for handover in handovers:
        schedule = schedule.add(handover)
    match case["kind"]:
        case "handover":
            schedule.add(decode(Handover, data))
        case "evidence":
            schedule.check_evidence(decode(Evidence, data))
        case "history":
            verify_history(genesis, decode_frames(HeaderRun, data), handovers)
        case "proof":
            checkpoint = Checkpoint.parse(case["checkpoint"]) if "checkpoint" in case else None
            Verifier(genesis, checkpoint).verify(ProofFile.from_bytes(data), allow_rejected=True)
        case "account":
            file = decode(AccountFile, data)
            file.proof.check(file.header, bytes.fromhex(case["account"]))
            return {"balance": file.proof.posting.balance}
        case "page":
            page = decode(StatementPage, data)
            statement = page.check(bytes.fromhex(case["account"]), case["from"], case["to"])
            return {
                "through": statement.through,
                "opening": statement.opening_balance,
                "closing": statement.closing_balance,
                "entries": len(statement.entries),
            }
        case "logged":
            return {
                "fate": decode(LogFile, data).fate_of(decode(Order, bytes.fromhex(case["order"])))
            }
        case "envelope":
            file = decode(EnvelopeFile, data)
            file.proof.check(file.header)
        case "register":
            file = decode(RegisterFile, data)
            file.proof.check(file.header, 0)
            return {"members": {name: it.hex() for name, it in file.proof.register.members.items()}}
        case kind:
            assert kind == "genesis"
    return {}


@pytest.mark.parametrize(("folder", "case"), CASES)
def test_verdict(folder: Path, case: dict) -> None:
    # Two released cases lack only a verifier that knows version 3.
    if case["valid"] or case["problem"] == "version 3 is unknown":
        assert verify(folder, case).items() <= case.items()
    else:
        with pytest.raises(Invalid, match=re.escape(case["problem"])):
            verify(folder, case)
