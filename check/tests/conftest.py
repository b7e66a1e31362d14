"""Real runs. The tests share two of them."""

import shutil
import sys
from collections.abc import Callable
from contextlib import redirect_stderr, redirect_stdout
from io import StringIO
from pathlib import Path
from string import digits

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faultcheck.__main__ import main
from faultcheck.record import Record


@pytest.fixture(scope="session")
def run(tmp_path_factory: pytest.TempPathFactory) -> Callable[..., Path]:
    """Makes a run that must pass. One that fails says why, and keeps its nodes' logs and disks."""

    def make(*options: str) -> Path:
        out, printed = tmp_path_factory.mktemp("faultcheck") / "run", StringIO()
        with redirect_stdout(printed), redirect_stderr(printed):
            status = main(["run", "--out", str(out), "--seed", "1", "--rate", "8", *options])
        print(printed.getvalue())
        if status:
            lines = printed.getvalue().splitlines()
            # The progress starts with the time.
            rest = (it for it in lines if not it.startswith(("held", "not run", *digits)))
            worst_first = sorted(rest, key=lambda it: (it[:5] != "STUCK", it[:7] == "NO CASE"))
            pytest.fail("\n".join([*worst_first, f"The run is in {out}"]), pytrace=False)
        shutil.rmtree(out / "net")
        return out

    return make


@pytest.fixture(scope="session")
def real_run(run: Callable[..., Path]) -> Path:
    return run("--gateway-rate", "0")


@pytest.fixture(scope="session")
def short_run(run: Callable[..., Path]) -> Record:
    return Record.load(run("--rounds", "0", "--gateway-rate", "3"))


@pytest.fixture(scope="session")
def record(real_run: Path) -> Record:
    return Record.load(real_run)
