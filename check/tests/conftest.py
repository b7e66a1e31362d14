"""One real run, which every test shares."""

import shutil
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faultcheck.__main__ import main
from faultcheck.record import Record


@pytest.fixture(scope="session")
def real_run(tmp_path_factory: pytest.TempPathFactory) -> tuple[int, Path]:
    """The exit status and the directory. A failed run keeps its nodes' logs and disks."""
    out = tmp_path_factory.mktemp("faultcheck") / "run"
    status = main(["run", "--out", str(out), "--seed", "1", "--rate", "8"])
    if status == 0:
        shutil.rmtree(out / "net")
    return status, out


@pytest.fixture(scope="session")
def record(real_run: tuple[int, Path]) -> Record:
    return Record.load(real_run[1])
