import shutil
from pathlib import Path
from unittest.mock import patch

import pytest

from faultcheck.__main__ import main
from faultcheck.driver.disk import Disk
from faultcheck.program import Stuck
from faultcheck.record import EXCHANGES, FAILED_WRITES, FINISHED, KINDS, Record


def test_every_rule_holds_through_every_fault(record: Record) -> None:
    """The fixture fails unless every rule holds."""
    assert {fault.kind for fault in record.faults} == KINDS - FAILED_WRITES - {"power_loss"}


def test_a_directory_that_is_no_image_is_not_shut_down(tmp_path: Path) -> None:
    with patch("fcntl.ioctl") as ioctl, pytest.raises(Stuck, match="is not a mounted image"):
        Disk(tmp_path).shut_down()
    ioctl.assert_not_called()


def test_an_unknown_fault_in_a_timeline_is_named(
    real_run: Path, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    timeline = tmp_path / "timeline.jsonl"
    timeline.write_text('{"kind": "flood", "nodes": [0], "start": 1, "end": 9}\n')
    assert main(["judge", str(real_run), "--timeline", str(timeline)]) == 1
    assert "the fault 'flood' is none of" in capsys.readouterr().err


def test_a_record_is_finished_only_after_its_last_exchange(real_run: Path) -> None:
    assert (real_run / FINISHED).stat().st_mtime_ns >= (real_run / EXCHANGES).stat().st_mtime_ns


def test_an_unfinished_record_is_refused_with_no_verdict(
    real_run: Path, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    out = tmp_path / "run"
    shutil.copytree(real_run, out, ignore=shutil.ignore_patterns("net", FINISHED))
    exchanges = (out / EXCHANGES).read_text()
    (out / EXCHANGES).write_text(exchanges[: exchanges.index("\n", len(exchanges) // 2)])
    assert main(["judge", str(out), "--partial"]) == 1
    verdicts, error = capsys.readouterr()
    assert f"the record in {out} is unfinished" in error
    assert not verdicts
