"""The verifier against what the ledger makes in protocol version 7. A Rust test writes the samples."""

import json
from dataclasses import dataclass, replace
from pathlib import Path

import pytest

from keyturn import (
    Checkpoint,
    Genesis,
    Header,
    Invalid,
    LogFact,
    ProofFile,
    Reason,
    Rejected,
    Role,
    Transfer,
    Unpaid,
    Verifier,
    decode,
    encode,
)
from keyturn.accounts import StatementPage
from keyturn.bodies import Body
from keyturn.committee import OPEN, Committee
from keyturn.envelopes import EnvelopeProof
from keyturn.holds import HoldProof
from keyturn.interbank import Agent, Committed, Declined, ReasonCode
from keyturn.proofs import ByCheckpoint
from keyturn.register import RegisterProof
from keyturn.transfers import Dispatch, Part

SAMPLES = json.loads((Path(__file__).parent / "version_7.json").read_bytes())


@dataclass(frozen=True)
class Block:
    header: Header
    body: Body


@dataclass(frozen=True)
class OfEnvelope:
    header: Header
    proof: EnvelopeProof


@dataclass(frozen=True)
class OfHold:
    header: Header
    proof: HoldProof


@dataclass(frozen=True)
class OfRegister:
    header: Header
    proof: RegisterProof


def samples(name: str, kind: type) -> list:
    values = [decode(kind, bytes.fromhex(it)) for it in SAMPLES[name]]
    assert values
    assert [encode(it).hex() for it in values] == SAMPLES[name]
    return values


def load(directory: Path, **changes: object) -> Genesis:
    (file := directory / "genesis.json").write_text(json.dumps(SAMPLES["genesis"] | changes))
    return Genesis.load(file)


def test_a_closed_genesis_gives_its_hash_and_committee(tmp_path: Path) -> None:
    genesis, (first, later) = load(tmp_path), samples("committees", Committee)
    assert (genesis.hash.hex(), genesis.committee) == (SAMPLES["network"], first)
    assert [it.name for it in later.access.readers] == ["reader 2"]
    later.check()
    with pytest.raises(Invalid, match="version 7"):
        load(tmp_path, version=6)
    with pytest.raises(Invalid, match="neither true nor false"):
        load(tmp_path, access={"closed": 2, "readers": []})
    with pytest.raises(Invalid, match="do not rise"):
        replace(later, access=replace(later.access, readers=later.access.readers * 2)).check()
    open_one = encode(replace(first, access=OPEN))
    with pytest.raises(Invalid, match="empty"):
        decode(Committee, b"\xfe" + open_one[1:] + encode(OPEN))


def test_bodies_give_their_headers_and_list_the_members_of_what_was_signed() -> None:
    blocks = samples("blocks", Block)
    for block in blocks:
        block.body.contents().check(block.header)
    listed = [it for block in blocks for it in block.body.transfers]
    signed = {it.id for transfer in samples("signed", Transfer) for it in transfer.order.members()}
    ordered = {it.transfer.order.id for it in listed if it.outcome.hold is not Unpaid.EXPIRED}
    assert len(signed - ordered) == 1, "one message has a receiver with no key"
    assert ordered < signed
    assert {it.outcome.hold for it in listed} == {None, *Unpaid}
    assert Reason.LATE in {it.outcome.reason for it in listed}


def test_a_statement_shows_each_message_and_its_envelope_has_the_ciphertext() -> None:
    issuer, bank = samples("pages", StatementPage)
    roles = set()
    for page in (issuer, bank):
        statement = page.check(page.anchor.posting.account, 1, page.header.height)
        assert statement.opening_balance + sum(it.change for it in statement.entries) == (
            statement.closing_balance
        )
        roles |= {it.role for it in statement.entries}
    assert {it for it in Role if it >= Role.TELLER} <= roles
    assert bank.anchor.profile.locked
    assert not issuer.anchor.profile.locked
    assert Declined(ReasonCode("AC04")) in [it.annex for it in bank.entries]

    first, second = samples("envelopes", OfEnvelope)
    first.proof.check(first.header)
    messages = [it.position for it in bank.entries if isinstance(it.annex, Committed)]
    assert [it.position for it in first.proof.envelope.letters] == messages
    with pytest.raises(Invalid):
        replace(first.proof, envelope=second.proof.envelope).check(first.header)


def test_the_log_proves_how_a_hold_ended_and_only_for_its_own_pledge(tmp_path: Path) -> None:
    genesis, (paid, declined, expired, held) = load(tmp_path), samples("facts", LogFact)

    def verify(fact: LogFact, **terms: object) -> None:
        file = ProofFile(genesis.hash, fact, ByCheckpoint(None))
        verifier = Verifier(genesis, Checkpoint(fact.header.height, fact.header.hash))
        verifier.verify(ProofFile.from_bytes(file.to_bytes()), **terms)

    pledge = paid.fact
    verify(paid, sender=pledge.sender, reference=pledge.reference, to=pledge.receiver, amount=10)
    verify(held, to=pledge.receiver, amount=10, allow_rejected=True)
    assert [it.entry.reason_code for it in (paid, declined, expired, held)] == ["", "AC04", "", ""]
    for unpaid in (declined, expired, held):
        with pytest.raises(Rejected, match="nobody was paid"):
            verify(unpaid)
    for lie in (replace(pledge, amount=11), declined.fact, held.fact):
        with pytest.raises(Invalid, match="another order or hold"):
            verify(replace(paid, fact=lie))


def test_an_open_hold_shows_its_deadline() -> None:
    timed, untimed = samples("holds", OfHold)
    for it in (timed, untimed):
        it.proof.check(it.header, it.proof.hold.id)
    assert [it.proof.hold.bounds.deadline_ms for it in (timed, untimed)] == [2**64 - 1, None]


def test_no_row_of_a_register_can_be_left_out() -> None:
    [sample] = samples("register", OfRegister)
    proof, register = sample.proof, sample.proof.register
    proof.check(sample.header, 0)
    assert [*register.members] == ["BANKDEFF000", "BANKDEFF001", "SYS:1000"]
    assert register.mailboxes[register.members["SYS:1000"]].key is None
    for lie in (
        replace(proof, register=replace(register, rows=register.rows[1:])),
        replace(proof, register=replace(register, is_on=False, rows=())),
        replace(proof, register=replace(register, is_on=False, rows=()), outlines=()),
        replace(proof, asset=1),
    ):
        with pytest.raises(Invalid):
            lie.check(sample.header, lie.asset)


@pytest.mark.parametrize(
    "text", ["BNPAFRPP", "bnpafrppxxx", "BNPA12PPXXX", ":1", "A:", "A:b", "A:1\n"]
)
def test_an_agent_has_one_spelling(text: str) -> None:
    with pytest.raises(Invalid):
        Agent(text)


def test_a_dispatch_is_no_member_of_another() -> None:
    with pytest.raises(Invalid, match="a dispatch has only"):
        decode(Dispatch, bytes([17]) * 100_000)
    with pytest.raises(Invalid, match="no deadline"):
        decode(Part, bytes([5, 1]) + bytes(8))
