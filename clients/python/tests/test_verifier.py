"""The specification's worked example, damaged files, and what a verifier remembers."""

import re
from dataclasses import replace
from pathlib import Path

import pytest

from keyturn import Checkpoint, Entry, Fork, Genesis, Invalid, ProofFile, Signer, Verifier, decode
from keyturn.accounts import AccountProof
from keyturn.schemes import ED25519

REPOSITORY = Path(__file__).parents[3]
WRITTEN = REPOSITORY / "golden/chains/written"
GENESIS = Genesis.load(WRITTEN / "genesis.json")


def golden(name: str) -> ProofFile:
    return ProofFile.from_bytes((WRITTEN / f"{name}.proof").read_bytes())


def test_the_worked_example(tmp_path):
    text = (REPOSITORY / "docs/specification/example.md").read_text()
    text = text.split("`version` of 4 gives")[0]
    (tmp_path / "genesis.json").write_text(re.search(r"```json(.*?)```", text, re.DOTALL)[1])
    given = {
        k: bytes.fromhex(v)
        for k, v in re.findall(r"^(\w[\w ]+):([\s0-9a-f]+);", text, re.MULTILINE)
    }
    genesis = Genesis.load(tmp_path / "genesis.json")
    assert (genesis.hash, genesis.committee.hash) == (
        given["genesis hash"],
        given["committee hash"],
    )

    proof = ProofFile.from_bytes(given["proof file"])
    receipt = Verifier(genesis).verify(proof, allow_rejected=True)
    order, signer = receipt.transfer.order, Signer(ED25519.from_seed(given["seed of account 0"]))
    assert proof.to_bytes() == given["proof file"]
    assert (order.id, receipt.header.hash) == (given["transfer id"], given["block hash"])
    assert order.sender == signer.keys.account_id == given["id of account 0"]
    assert order.sign(signer, genesis.hash) == receipt.transfer

    account = decode(AccountProof, given["proof of account 0"])
    account.check(receipt.header, order.sender)
    entry = decode(Entry, given["entry of account 0"])
    assert entry.hash_after(bytes(32)) == account.posting.entries_hash


def test_a_receipt_with_any_byte_changed_or_cut_short_is_invalid():
    good = golden("receipt-classical").to_bytes()
    for index, byte in enumerate(good):
        for damaged in (good[:index], good[:index] + bytes([byte ^ 0x80]) + good[index + 1 :]):
            with pytest.raises(Invalid):
                Verifier(GENESIS).verify(ProofFile.from_bytes(damaged), allow_rejected=True)


def test_two_certified_histories_are_reported_and_then_neither_is_believed():
    verifier, true = Verifier(GENESIS), golden("receipt-hybrid")
    # Block 16 of the forged history names another block 15 as its parent.
    verifier.verify(golden("forged-history-unanchored"), allow_rejected=True)
    for proof in (true, golden("forged-history-unanchored")):
        with pytest.raises(Fork, match="height 15"):
            verifier.verify(proof, allow_rejected=True)


def test_a_history_under_an_earlier_committees_keys_is_refused_and_stops_nothing():
    verifier, true = Verifier(GENESIS), golden("receipt-hybrid")
    verifier.verify(true, allow_rejected=True)
    with pytest.raises(Invalid):
        verifier.verify(golden("forged-history-unanchored"), allow_rejected=True)
    assert verifier.verify(true, allow_rejected=True) == true.subject


def test_a_proof_that_fails_adds_no_committee():
    verifier, proof = Verifier(GENESIS), golden("receipt-lattice")
    with pytest.raises(Invalid):
        verifier.verify(
            replace(proof, support=golden("receipt-hybrid").support), allow_rejected=True
        )
    assert (verifier.schedule.newest.number, verifier.height) == (0, 0)
    verifier.verify(proof, allow_rejected=True)
    verifier.verify(replace(golden("receipt-hybrid"), handovers=()), allow_rejected=True)
    assert (verifier.schedule.newest.number, verifier.height) == (2, 25)


def test_a_short_proof_needs_a_checkpoint_that_names_its_committee():
    full = golden("receipt-lattice")
    for handover in full.handovers:
        anchor = handover.header
        short = replace(full, handovers=full.handovers[1:], checkpoint_header=anchor)
        anchored = Verifier(GENESIS, Checkpoint(anchor.height, anchor.hash))
        doubters = [Verifier(GENESIS), Verifier(GENESIS, Checkpoint(anchor.height, bytes(32)))]
        if handover in short.handovers:
            assert anchored.verify(short, allow_rejected=True) == full.subject
            assert anchored.schedule.newest.number == 0
        else:
            doubters.append(anchored)
        for verifier in doubters:
            with pytest.raises(Invalid, match="checkpoint"):
                verifier.verify(short, allow_rejected=True)


@pytest.mark.parametrize("text", ["", "7", "0:" + "0" * 64, "7:abc", "-7:" + "0" * 64])
def test_a_misshapen_checkpoint_is_refused(text):
    with pytest.raises(Invalid, match="HEIGHT:HASH"):
        Checkpoint.parse(text)
