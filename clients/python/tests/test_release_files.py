"""The files that release 0.2 wrote, which every later version must read as that one did."""

import shutil
from hashlib import sha256
from pathlib import Path

import pytest

from keyturn import Checkpoint, Genesis, Outcome, ProofFile, Reason, Verifier, Wallet
from keyturn.anchors import AnchorFile
from keyturn.cursors import Cursor
from keyturn.grants import claim, read_grants
from keyturn.old_records import records_in
from keyturn.past import OPENING
from keyturn.references import make_reference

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


def test_the_grant_leads_to_the_claim_on_the_chain(bank: Path) -> None:
    action, account = receipt("claim").transfer.order.action, Wallet.load(bank).account
    assert claim(read_grants(GOLDEN / "grants.csv"), account, action.keys) == action


def test_both_clients_records_of_orders_are_read_whole(bank: Path) -> None:
    records = records_in(bank, None, GENESIS.hash, Wallet.load(bank).account)
    paid = {
        make_reference(name): at for name, at in (("BULK-1", 21), ("BULK-5", 21), ("short", 81))
    }
    assert len(records) == 2
    for record in records:
        assert paid.items() <= {(use.reference, use.height) for use in record.uses}


def test_a_record_that_is_damaged_or_another_accounts_shows_nothing_to_be_unused(
    bank: Path,
) -> None:
    assert {it.mark for it in records_in(bank, None, GENESIS.hash, bytes(32))} == {OPENING}
    for file in (bank / "sent.sqlite", *bank.glob("sent/*.run")):
        file.write_bytes(file.read_bytes().replace(make_reference("BULK-1"), bytes(16)))
    assert records_in(bank, None, GENESIS.hash, Wallet.load(bank).account) == []


def test_a_record_that_was_begun_late_shows_nothing_to_be_unused(bank: Path) -> None:
    (bank / "sent.sqlite").unlink()
    content = bytearray((bank / "sent/manifest").read_bytes()[:-32])
    content[66] = 9
    (bank / "sent/manifest").write_bytes(content + sha256(content).digest())
    (record,) = records_in(bank, None, GENESIS.hash, Wallet.load(bank).account)
    assert (record.mark, record.uses) == (OPENING, [])


def test_the_cursor_names_its_payment() -> None:
    owner = GENESIS.hash[:4] + bytes.fromhex(PAYEE[:16])
    assert Cursor.parse((GOLDEN / "python.cursor").read_text()) == Cursor(owner, 21, 1, None)


def test_a_cursor_of_format_2_has_the_running_hash() -> None:
    cursor = Cursor.parse((GOLDEN.parent / "python-cursor-2").read_text())
    assert cursor == Cursor(bytes(range(12)), 22, 3, bytes(range(32)))


def test_a_cache_with_a_sent_record_is_read_whole(tmp_path: Path) -> None:
    shutil.copy(GOLDEN.parent / "python-sent-1.sqlite", tmp_path / "sent.sqlite")
    ((mark, uses, recent),) = records_in(tmp_path, None, bytes(32), bytes([1]) * 32)
    assert (mark.end, mark.sent_hash) == (8, bytes([3]) * 32)
    assert uses == [(bytes([5]) * 16, bytes([4]) * 32, 7, None)]
    assert recent == [(9, 2, bytes([6]) * 32, bytes([7]) * 16, Outcome(Reason.ZERO_AMOUNT))]
