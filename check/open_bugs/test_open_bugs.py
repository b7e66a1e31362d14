"""Holds the README's known issues to their tests, and runs the scripts that show them.

A script exits with 0 if the system is right, 1 if the bug shows, and 2 if its set-up failed.
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
SECTION = (REPOSITORY / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
CELLS = re.findall(r"^\|.*\|(.*)\|$", SECTION, re.MULTILINE)
NAMED = [name for cell in CELLS for name in re.findall(r"`(.*?)`", cell)]
SCRIPTS = sorted({name for name in NAMED if "/" in name})

# Some bugs take a race, so the system is right only if it is so in this many runs.
RUNS = 4
LIMIT_S = 900
# With namespaces of its own, a script shares no port and leaves no process or mount behind.
APART = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
APART += ["sh", "-c", 'ip link set lo up || exit 2; "$@"; exit $?', "sh"]


class BugShown(AssertionError):
    pass


def play(script):
    with tempfile.TemporaryDirectory() as scratch:
        os.chmod(scratch, 0o755)
        own = {"TMPDIR": scratch, "XDG_STATE_HOME": f"{scratch}/state", "BASE_PORT": "17000"}
        given = {"KEYTURN_PYTHON": sys.executable, "KEYTURN_SRC": str(REPOSITORY)}
        return subprocess.run(
            [*APART, sys.executable, "-B", script],
            env=os.environ | own | given,
            cwd=scratch,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
            timeout=LIMIT_S,
            check=False,
        )


@pytest.mark.script
@pytest.mark.xfail(raises=BugShown, strict=True)
@pytest.mark.parametrize("name", SCRIPTS)
def test_the_system_is_right(name):
    unjudged = []
    for _ in range(RUNS):
        run = play(Path(os.environ["KEYTURN_BUG_SCRIPTS"], f"{name}.py"))
        has_verdict = re.search(r"^BUG", run.stdout, re.MULTILINE)
        if run.returncode == 1 and has_verdict and "Traceback (most recent" not in run.stdout:
            raise BugShown(run.stdout)
        if run.returncode != 0:
            unjudged.append(f"exit status {run.returncode}: {run.stdout[-1500:]}")
    assert not unjudged, "\n".join(unjudged)


def test_the_readme_names_exactly_the_tests_that_are_expected_to_fail():
    sources = [*REPOSITORY.glob("crates/**/*.rs"), *REPOSITORY.glob("clients/*/tests/*.py")]
    sources += REPOSITORY.glob("check/tests/*.py")
    pattern = re.compile(r"\b(?:fn |def test_)known_limit_(\w+)\(")
    defined = {name for source in sources for name in pattern.findall(source.read_text())}
    assert defined == set(NAMED) - set(SCRIPTS)
