"""Runs each script that shows an open bug on real processes, and expects it to fail.

A script exits with 0 if the system is right, 1 if its bug shows, and 2 if its set-up has failed. With
`--control` it leaves the trigger out. `scripts/test-scenarios` runs this file.
"""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

HERE = Path(__file__).parent
SCRIPTS = {it.stem: it for it in sorted(HERE.glob("*/*-*.py"))}
# These guard a fix that no other test reaches. Each line has a script and its options.
FIXED = (HERE / "fixed.txt").read_text().splitlines()
OPEN = [it for it in SCRIPTS if it not in {line.split()[0] for line in FIXED}]
# These take minutes or gigabytes, or their bug shows only by chance or on a quiet machine.
HEAVY = set((HERE / "heavy.txt").read_text().split())
# Below the ports that `localnet` chooses.
FIRST_PORT, PORTS_A_WORKER = 6000, 200
LIMIT_S = 900


class BugShows(Exception):
    pass


def run(name, folder, *options):
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    env = os.environ | {
        "BASE_PORT": str(FIRST_PORT + worker * PORTS_A_WORKER),
        "KEYTURN": os.environ["KEYTURN_BIN"],
        "KEYTURN_041": os.environ["KEYTURN_RELEASE_0_4"],
        "KEYTURN_PYTHON": sys.executable,
        "KEYTURN_SRC": str(HERE.parents[1]),
        "XDG_STATE_HOME": str(folder),
    }
    with (folder / "log").open("w") as log:
        process = subprocess.Popen(
            [sys.executable, SCRIPTS[name], *options],
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        return process.wait(LIMIT_S), (folder / "log").read_text(errors="replace")
    finally:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.xfail(strict=True, raises=BugShows, reason="a known issue")
@pytest.mark.parametrize("name", OPEN)
def test_the_system_is_right(name, tmp_path):
    if name in HEAVY and not os.environ.get("KEYTURN_HEAVY"):
        pytest.skip("it runs only with KEYTURN_HEAVY=1")
    status, said = run(name, tmp_path)
    assert status in (0, 1), said
    assert "Traceback (most recent call last)" not in said, said
    if status == 1:
        raise BugShows(said)


@pytest.mark.parametrize("line", FIXED)
def test_a_fixed_bug_stays_fixed(line, tmp_path):
    name, *options = line.split()
    status, said = run(name, tmp_path, *options)
    assert status == 0, said


def test_every_heavy_script_exists():
    assert HEAVY - set(OPEN) == set()
