"""One machine's directories, and the processes that outlive a step."""

import json
import os
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from functools import cache
from http.client import HTTPException
from pathlib import Path
from typing import Any, Self

from .plan import CERTIFICATE, PASS, Plan, RunError

PATIENCE_S = 300
POLL_S = 0.1


class Role(Enum):
    VALIDATOR = auto()
    CLIENT = auto()
    # A judge that is no client.
    JUDGE = auto()


@dataclass(frozen=True)
class Places:
    data: Path
    results: Path
    # In place of the run's own.
    keyturn: Path | None


@dataclass(frozen=True)
class Machine:
    """A host, or one validator's share of a host that has several."""

    run: Path
    plan: Plan
    host: str
    role: Role
    # Its place among the validators, or among the clients.
    index: int
    data: Path
    results: Path
    keyturn: Path

    @classmethod
    def parts_of(cls, run: Path, plan: Plan, host: str, places: Places) -> list[Self]:
        lists = {Role.VALIDATOR: plan.validators, Role.CLIENT: plan.clients}
        parts = [(role, n) for role in lists for n, each in enumerate(lists[role]) if each == host]
        if not parts and host != plan.judge:
            raise RunError(f"{host} has no part in this run")
        machines = []
        for role, index in parts or [(Role.JUDGE, 0)]:
            own = f"validator{index}" if len(parts) > 1 else ""
            data, results = (places.data / own).resolve(), (places.results / own).resolve()
            for directory in (data, results):
                directory.mkdir(parents=True, exist_ok=True)
            keyturn = (places.keyturn or run / "bin/keyturn").resolve(strict=True)
            machines.append(cls(run, plan, host, role, index, data, results, keyturn))
        return machines

    @property
    def net(self) -> Path:
        return self.run / "net"

    @property
    def certificate(self) -> Path | None:
        return self.net / CERTIFICATE if self.plan.closed else None

    def spawn(self, name: str, program: str, *words: object) -> subprocess.Popen[bytes]:
        """Starts one of the run's programs, which writes NAME.json and NAME.log."""
        path = self.keyturn if program == "keyturn" else self.run / "bin" / program
        command = [str(word) for word in (path, "--json", *words)]
        settings = {
            "KEYTURN_NETWORK": self.net / "network.json",
            "KEYTURN_TUNING": self.plan.tuning,
            "KEYTURN_LOG": os.environ.get("KEYTURN_LOG", "info,timeline=debug"),
            "XDG_STATE_HOME": self.data / name,
        }
        if self.certificate:
            settings["SSL_CERT_FILE"] = self.certificate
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
            raise RunError(f"{name} failed: {self.last_words(name)}")

    def last_words(self, name: str) -> str:
        said, log = ((self.results / f"{name}.{kind}").read_text() for kind in ("json", "log"))
        return f"{said[:600]} {log[-400:]}".strip()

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
        text = fetch(f"{self.plan.api(validator)}/v1/status", self.certificate)
        return dict(json.loads(text or "{}"))

    def metrics(self, api: str) -> str | None:
        """A token ends with its node's process, so each reading gets its own."""
        if not api.startswith("https"):
            return fetch(f"{api}/metrics")
        signed, kind = (self.net / PASS).read_bytes(), {"Content-Type": "application/json"}
        given = fetch(urllib.request.Request(f"{api}/v1/tokens", signed, kind), self.certificate)
        if not given:
            return None
        token = {"Keyturn-Token": json.loads(given)["token"]}
        return fetch(urllib.request.Request(f"{api}/metrics", headers=token), self.certificate)

    def await_voting(self, validator: int) -> None:
        wait_until(f"validator {validator} to vote", lambda: self.status(validator).get("voting"))


@cache
def opener(certificate: Path | None) -> urllib.request.OpenerDirector:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if certificate:
        context.load_verify_locations(certificate)
    tls = urllib.request.HTTPSHandler(context=context)
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)


def fetch(url: str | urllib.request.Request, certificate: Path | None = None) -> str | None:
    try:
        with opener(certificate).open(url, timeout=1) as answer:
            return str(answer.read().decode())
    except (OSError, HTTPException):
        return None


def wait_until(what: str, is_done: Callable[[], object], seconds: float = PATIENCE_S) -> None:
    if not comes_true(is_done, seconds):
        raise RunError(f"waited {seconds} s for {what}")


def comes_true(is_done: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_S)
    return True


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
