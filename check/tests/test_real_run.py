from pathlib import Path

import pytest

from faultcheck.__main__ import main
from faultcheck.record import KINDS, Record


def test_every_rule_holds_through_every_fault(real_run: tuple[int, Path], record: Record) -> None:
    status, out = real_run
    assert status == 0, f"see `python -m faultcheck judge {out}`"
    assert {fault.kind for fault in record.faults} == KINDS - {"power_loss"}


def test_an_unknown_fault_in_a_timeline_is_named(
    real_run: tuple[int, Path], tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    timeline = tmp_path / "timeline.jsonl"
    timeline.write_text('{"kind": "flood", "nodes": [0], "start": 1, "end": 9}\n')
    assert main(["judge", str(real_run[1]), "--timeline", str(timeline)]) == 1
    assert "the fault 'flood' is none of" in capsys.readouterr().err
