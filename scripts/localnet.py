"""A test network of real processes, for the benchmarks and for the Python client's tests."""

import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Self

REPOSITORY = Path(__file__).resolve().parents[1]
# The last release that runs protocol versions before this one.
RELEASE, OLDEST_LIVE = os.environ.get("KEYTURN_RELEASE_0_4"), 6
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

_SAMPLE = (REPOSITORY / "crates/iso20022/tests/iso20022/transfer.xml").read_text()
_HEAD, TRANSACTION, _TAIL = re.split("(<CdtTrfTxInf>.*</CdtTrfTxInf>)", _SAMPLE, flags=re.DOTALL)


class Localnet:
    """The network `net` in `directory`, where its commands run and keep their state too."""

    def __init__(self, directory: Path, binary: str | Path = "keyturn") -> None:
        self.directory, self.binary, self.nodes_binary = directory, binary, binary
        self.urls: list[str] = []

    def init(self, *options: object) -> None:
        self.run("localnet", "init", "--dir=net", *options)
        validators = json.loads((self.directory / "net/network.json").read_bytes())["validators"]
        self.urls = [validator["api"] for validator in validators]

    def run(self, *arguments: object, **environment: str | None) -> Any:
        """The result of a command that must succeed."""
        done = self.attempt(*arguments, **environment)
        assert done.returncode == 0, done.stdout + done.stderr
        return json.loads(done.stdout)

    def attempt(
        self, *arguments: object, **environment: str | None
    ) -> subprocess.CompletedProcess[str]:
        """A variable that is `None` is left out."""
        binary = self.nodes_binary if arguments[0] == "localnet" else self.binary
        return subprocess.run(
            [binary, "--json", *map(str, arguments)],
            cwd=self.directory,
            env=self._environment(environment),
            capture_output=True,
            text=True,
            check=False,
        )

    @contextmanager
    def running(self, *options: object) -> Iterator[Self]:
        try:
            self.localnet("up", *options)
            yield self
        finally:
            self.localnet("down")

    def localnet(self, command: str, *arguments: object) -> None:
        self.run("localnet", command, "--dir=net", "--timeout=300", *arguments)

    def enact(self, *change: object) -> None:
        homes = [f"--home=net/node{index}" for index in range(len(self.urls))]
        proposal = self.run("schedule", "propose", homes[0], *change)["proposal"]
        checked = change if change[0] == "--grant-keys" else ()
        if homes[1:]:
            self.run("schedule", "approve", *homes[1:], "--proposal", proposal, *checked)
        for url in self.urls:
            self.run("schedule", "wait", "--node", url, "--proposal", proposal)

    def hand_over(self, binary: str | Path) -> None:
        """Raises the version to 6 if it is lower. `binary` then runs all nodes and commands."""
        if self.run("schedule", "show", "--node", self.urls[0])["version"] < OLDEST_LIVE:
            self.enact(f"--protocol-version={OLDEST_LIVE}")
        self.localnet("down")
        self.binary = self.nodes_binary = binary
        self.localnet("up")

    @contextmanager
    def beside(self, *command: object, **environment: str) -> Iterator[subprocess.Popen[bytes]]:
        """Runs any program until the block ends. Its output goes to the file `log`."""
        words, env = [*map(str, command)], self._environment({**environment})
        with (
            (self.directory / "log").open("a") as log,
            subprocess.Popen(words, cwd=self.directory, env=env, stdout=log, stderr=log) as process,
        ):
            try:
                yield process
            finally:
                process.kill()

    @contextmanager
    def gateway(self, port: int, *options: object, **environment: str) -> Iterator["Gateway"]:
        """That of the wallet `bank`, once it is ready. It knows `test:1` as the bank BBBBFRPP."""
        self.run("member", "key", "--from=bank", "--no-publish")
        shop = self.run("account", "show", "test:1")["id"]
        (self.directory / "agents.csv").write_text(f"agent,account\nBBBBFRPP,{shop}\n")
        usual = ("--from=bank", "--token-file=token", "--currency=EUR", "--directory=agents.csv")
        command = (self.binary, "gateway", f"--listen=127.0.0.1:{port}", *usual, *options)
        with self.beside(*command, **environment) as process:
            while True:
                if process.poll() is not None:
                    raise RuntimeError((self.directory / "log").read_text())
                time.sleep(0.2)
                with suppress(OSError), DIRECT.open(f"http://127.0.0.1:{port}/readyz"):
                    break
            yield Gateway(port, (self.directory / "token").read_text().strip(), process.pid)

    def _environment(self, more: dict[str, str | None]) -> dict[str, str]:
        """It has none of the user's settings."""
        usual = {"KEYTURN_NETWORK": "net/network.json", "XDG_STATE_HOME": str(self.directory)}
        every = {"PATH": os.environ.get("PATH"), **usual, **more}
        return {name: it for name, it in every.items() if it is not None}


@dataclass(frozen=True)
class Gateway:
    port: int
    token: str
    pid: int

    def call(self, path: str, body: bytes | None = None) -> bytes:
        headers = {"Authorization": f"Bearer {self.token}", "Accept": "application/xml"}
        request = urllib.request.Request(f"http://127.0.0.1:{self.port}{path}", body, headers)
        with DIRECT.open(request) as answer:
            return bytes(answer.read())


@contextmanager
def scratch_network(
    *options: object, binary: str = "keyturn", is_made_by_up: bool = False
) -> Iterator[Localnet]:
    """A script's running network. It goes with its directory, also at SIGTERM.

    Only `localnet up` can make one with banks.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with TemporaryDirectory() as scratch:
        network = Localnet(Path(scratch), binary)
        if not is_made_by_up:
            network.init(*options)
        with network.running(*options if is_made_by_up else ()):
            yield network


def pacs_008(transactions: Iterable[str]) -> bytes:
    """A message to BBBBFRPP, of transactions that are made from `TRANSACTION`."""
    each = [*transactions]
    return (_HEAD.replace("<NbOfTxs>1<", f"<NbOfTxs>{len(each)}<") + "".join(each) + _TAIL).encode()


def cpu_s(task: Path) -> float:
    """The processor time of a process or a thread, by its folder in /proc."""
    user, system = (task / "stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")
