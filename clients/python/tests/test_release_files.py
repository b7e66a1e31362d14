"""The files that release 0.2 wrote, which every later version must read as that one did."""

import shutil
from pathlib import Path

import pytest

from keyturn import Checkpoint, Genesis, Outcome, ProofFile, Reason, Verifier, Wallet
from keyturn.anchors import AnchorFile
from keyturn.cursors import Cursor
from keyturn.grants import claim, read_grants
from keyturn.last_payment import LastPayment
from keyturn.parts import FileParts
from keyturn.references import make_reference
from keyturn.sent_store import SentStore

GOLDEN = Path(__file__).parents[3] / "golden" / "release-0.2"
GENESIS = Genesis.load(GOLDEN / "genesis.json")
CHECKPOINT = "61:1a37eda227fc797a6f7553593ca5236095cda987d3749fff243df576cfba8c81"
PAYEE = "9cdd1fddb7beaa0d8575ebdc9540b3fffd752ddcfbfb4f1339778cf395710bfb"


@pytest.fixture
def bank(tmp_path: Path) -> Path:
    """A copy, in which keys have the mode that git does not keep."""
    copy = Path(shutil.copytree(GOLDEN / "bank", tmp_path / "bank"))
    for key in copy.glob("keys/*"):
        key.chmod(0o600)
    return copy


def receipt(name: str, checkpoint: Checkpoint | None = None):
    file = ProofFile.from_bytes((GOLDEN / "receipts" / name).read_bytes())
    Verifier(GENESIS, checkpoint).verify(file, allow_rejected=True)
    return file.subject


def test_receipts_verify() -> None:
    assert receipt("member").header.height == 21
    assert receipt("short", Checkpoint.parse(CHECKPOINT)).header.height == 81


@pytest.mark.parametrize("directory", ["home", "state/keyturn"])
def test_anchors_open(directory: str) -> None:
    anchor = AnchorFile(GOLDEN / directory, GENESIS.hash).read()
    assert (anchor.committee.number, anchor.header.height) == (4, 79)


def test_the_last_payment_and_the_grant_lead_to_the_claim_on_the_chain(bank: Path) -> None:
    last = LastPayment.take(bank)
    assert (last.account, last.header.height) == (Wallet.load(bank).account, 83)
    action = claim(read_grants(GOLDEN / "grants.csv"), last.account, last.keys)
    assert action == receipt("claim").transfer.order.action


def test_the_cache_of_references_is_read_whole(bank: Path) -> None:
    store = SentStore(FileParts(bank / "sent.sqlite"))
    names = {make_reference(name): name for name in ("BULK-1", "BULK-5", "short", "never sent")}
    found = store.find(store.coverage(), names)
    heights = {names[key]: [height for height, _ in sent] for key, sent in found.items()}
    assert heights == {"BULK-1": [21], "BULK-5": [21], "short": [81]}


def test_the_cursor_names_its_payment() -> None:
    owner = GENESIS.hash[:4] + bytes.fromhex(PAYEE[:16])
    assert Cursor.parse((GOLDEN / "python.cursor").read_text()) == Cursor(owner, 21, 1, None)


def test_a_cursor_of_format_2_has_the_running_hash() -> None:
    cursor = Cursor.parse((GOLDEN.parent / "python-cursor-2").read_text())
    assert cursor == Cursor(bytes(range(12)), 22, 3, bytes(range(32)))


def test_a_cache_with_a_sent_record_is_read_whole(tmp_path: Path) -> None:
    store = SentStore(
        FileParts(Path(shutil.copy(GOLDEN.parent / "python-sent-1.sqlite", tmp_path)))
    )
    held, recent = store.coverage(), store.recent()
    found = store.find(held, [bytes([5]) * 16])
    assert (held.end, held.sent_hash) == (8, bytes([3]) * 32)
    assert found == {bytes([5]) * 16: {(7, bytes([4]) * 32)}}
    assert recent == [(9, 2, bytes([6]) * 32, bytes([7]) * 16, Outcome(Reason.ZERO_AMOUNT))]
