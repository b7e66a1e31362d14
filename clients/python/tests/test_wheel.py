"""The package works from its wheel, outside the checkout."""

import subprocess
import sys
from pathlib import Path

PACKAGE = Path(__file__).parents[1]
RECORDED = PACKAGE.parents[1] / "golden/chains/recorded"
PROGRAM = """
import sys
from pathlib import Path
from keyturn import Genesis, ProofFile, Verifier, __file__

genesis, receipt = map(Path, sys.argv[1:])
Verifier(Genesis.load(genesis)).verify(ProofFile.from_bytes(receipt.read_bytes()))
print(Path(__file__).parent)
"""


def test_the_wheel_installs_into_a_new_environment_and_verifies_a_receipt(tmp_path):
    def run(*command):
        return subprocess.run(
            command, cwd=tmp_path, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    python, pip = tmp_path / "new/bin/python", (sys.executable, "-m", "pip")
    run(*pip, "wheel", "--no-deps", "--no-build-isolation", PACKAGE)
    run(sys.executable, "-m", "venv", "--without-pip", "new")
    run(*pip, "--python", python, "install", "--no-compile", *tmp_path.glob("*.whl"))
    receipt = RECORDED / "receipt-ml-dsa-87.proof"
    installed = Path(run(python, "-I", "-c", PROGRAM, RECORDED / "genesis.json", receipt).strip())
    assert installed.is_relative_to(tmp_path)
    assert (installed / "py.typed").exists()
