"""A signer's process, and the move of a validator's keys into it and back."""

import shutil
import subprocess
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from ..program import binary, tool, until
from ..record import REJOIN_LIMIT_S

MOVED = "moved-keys"


class Vault:
    def __init__(self, directory: Path, listen: str) -> None:
        self.directory = directory
        self.log = directory.parent / f"logs/{directory.name}.log"
        self._options = [f"--dir={directory}", f"--listen={listen}"]
        self._process: subprocess.Popen[bytes] | None = None

    def restart(self) -> None:
        self.kill()
        with self.log.open("a") as log:
            command = [f"{binary()}", "signer", *self._options]
            self._process = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()

    async def take(self, home: Path) -> None:
        """Moves the keys of a stopped node here."""
        use_signer(home, self.directory / "node.json")
        credential = f"KEYTURN_SIGNER_CREDENTIAL={self.directory / 'operator.json'}"
        keys = home.glob(f"{MOVED}/*.key")
        await tool("env", credential, binary(), "key", "import", "--home", home, *keys)


def use_signer(home: Path, credential: Path) -> None:
    (home / "keys").rename(home / MOVED)
    shutil.copy(credential, home / "signer.json")
    (home / "signer.json").chmod(0o600)


def use_files(home: Path) -> None:
    (home / "signer.json").unlink()
    (home / MOVED).rename(home / "keys")


@asynccontextmanager
async def running(directory: Path, listen: str) -> AsyncIterator[Vault]:
    """The directory is one that `signer init` has made."""
    vault = Vault(directory, listen)
    vault.restart()
    try:
        await until(lambda: "signing" in vault.log.read_text(), REJOIN_LIMIT_S, "the signer")
        yield vault
    finally:
        vault.kill()
