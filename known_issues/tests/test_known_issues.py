"""Each known issue that takes real processes to show. The README lists them all.

A script exits with 0 if the system is right, 1 if the bug shows, and 2 if its set-up failed.
It is in scripts/, or else in the folder of $KEYTURN_REPRO whose rig it uses.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

OWN = Path(__file__).parent / "scripts"
REPRO = Path(os.environ["KEYTURN_REPRO"])
SET_UPS = 3


class BugShowsError(Exception):
    pass


def issue(name, *, depends_on_timing=False):
    """A script that depends on timing may miss its bug, so its passing does not fail the run."""
    mark = pytest.mark.xfail(raises=BugShowsError, strict=not depends_on_timing)
    return pytest.param(name, marks=mark, id=name)


@pytest.mark.parametrize(
    "name",
    [
        issue("core/burst-halts-with-one-down-and-one-thin", depends_on_timing=True),
        issue("core/thin-validator-settles-nothing-after-a-burst", depends_on_timing=True),
        issue("core/follower-chokes-on-a-thin-uplink", depends_on_timing=True),
    ],
)
def test_the_system_is_right(name, worker_id, tmp_path):
    shared = REPRO / f"{name}.py"
    script = OWN / shared.name if (OWN / shared.name).exists() else shared
    # These ports are below those that `localnet` draws.
    port = 2000 + 1000 * int(worker_id.removeprefix("gw").replace("master", "0"))
    own = {"BASE_PORT": port, "XDG_STATE_HOME": tmp_path, "PYTHONPATH": shared.parent}
    env = os.environ | {variable: str(value) for variable, value in own.items()}
    for _ in range(SET_UPS):
        done = subprocess.run(
            [sys.executable, script], env=env, capture_output=True, text=True, check=False
        )
        if done.returncode != 2:
            break
    said = done.stdout + done.stderr
    if done.returncode == 1 and "BUG" in done.stdout:
        raise BugShowsError(said)
    assert done.returncode == 0, said
