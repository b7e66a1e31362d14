"""One machine's directories, and the processes that outlive a step."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

from .plan import Plan, RunError

PATIENCE_S = 300
POLL_S = 0.1
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Machine:
    def __init__(self, run: Path, host: str, data: Path, results: Path) -> None:
        self.run, self.plan, self.net = run, Plan.read(run), run / "net"
        peers = self.plan.validators if host in self.plan.validators else self.plan.clients
        if host not in peers:
            raise RunError(f"{host} has no part in this run")
        # Its place among the validators, or among the clients.
        self.index = peers.index(host)
        self.data, self.results = data.resolve(), results.resolve()
        for directory in (data, results):
            directory.mkdir(parents=True, exist_ok=True)

    def spawn(self, name: str, program: str, *words: object) -> subprocess.Popen[bytes]:
        """Starts one of the run's programs, which writes NAME.json and NAME.log."""
        command = [str(word) for word in (self.run / "bin" / program, "--json", *words)]
        settings = {
            "KEYTURN_NETWORK": self.net / "network.json",
            "XDG_STATE_HOME": self.data / name,
        }
        environment = os.environ | {key: str(value) for key, value in settings.items()}
        with (
            (self.results / f"{name}.json").open("w") as out,
            (self.results / f"{name}.log").open("a") as log,
        ):
            process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=log,
                cwd=self.data,
                env=environment,
                start_new_session=True,
            )
        (self.data / f"{name}.pid").write_text(str(process.pid))
        return process

    def finish(self, name: str, process: subprocess.Popen[bytes]) -> None:
        if process.wait() != 0:
            raise RunError(f"{name} failed: {(self.results / f'{name}.json').read_text()}")

    def call(self, name: str, program: str, *words: object) -> None:
        self.finish(name, self.spawn(name, program, *words))

    def pid(self, name: str) -> int | None:
        """Its id while it runs. A process that has inherited the id works in another directory."""
        with suppress(OSError, ValueError):
            pid = int((self.data / f"{name}.pid").read_text())
            if Path(f"/proc/{pid}/cwd").readlink() == self.data:
                return pid
        return None

    def signal(self, name: str, number: signal.Signals) -> None:
        if pid := self.pid(name):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, name: str) -> None:
        self.signal(name, signal.SIGKILL)
        wait_until(f"{name} to end", lambda: self.pid(name) is None)

    def stop_all(self) -> None:
        for file in self.data.glob("*.pid"):
            self.kill(file.stem)

    def status(self, validator: int) -> dict[str, Any]:
        return dict(json.loads(fetch(f"{self.plan.api(validator)}/v1/status") or "{}"))

    def await_voting(self, validator: int) -> None:
        wait_until(f"validator {validator} to vote", lambda: self.status(validator).get("voting"))


def fetch(url: str) -> str | None:
    try:
        with HTTP.open(url, timeout=1) as answer:
            return str(answer.read().decode())
    except (OSError, HTTPException):
        return None


def wait_until(what: str, is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        if time.monotonic() > deadline:
            raise RunError(f"waited {PATIENCE_S} s for {what}")
        time.sleep(POLL_S)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
