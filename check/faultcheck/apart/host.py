"""One validator's machine: it runs the node, and does to it what the plan says."""

import asyncio
import os
import shutil
import signal
import subprocess
from pathlib import Path
from random import Random

from ..driver import files, network, store, vault
from ..program import binary, keyturn, say
from ..record import now
from .layout import VAULT, Layout, copy_privately, listening
from .plan import ACT_S, SKEW_S, Plan, Step, sleep_until

# No peer has ever been told this port.
HIDDEN_PORT = 7599


class Host:
    def __init__(self, directory: Path, node: int, home: Path) -> None:
        self._directory, self._node, self._home = directory, node, home
        self._layout = Layout.load(directory)
        self._backup = home.with_name(f"{home.name}.backup")

    async def run(self, start: float) -> None:
        """Goes on until it is ended. After a power loss, the same command starts the node again."""
        if not self._home.exists():
            copy_privately(self._directory / f"node{self._node}", self._home)
            self._configure(self._layout.config(self._node, self._node, []))
            await keyturn("record", "declare-unused", "--home", self._home)
            os.sync()
        self._process = self._start()
        try:
            for step in Plan(self._layout.nodes, self._layout.seed, start).steps:
                if self._node in step.nodes and step.at > now():
                    await self._play(step)
            await asyncio.Event().wait()
        finally:
            self._process.kill()

    async def _play(self, step: Step) -> None:
        await sleep_until(step.at)
        say(f"{step.kind} {step.then}")
        if step.kind == "pause":
            self._process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(SKEW_S)
        else:
            self._process.send_signal(signal.SIGTERM if step.kind == "stop" else signal.SIGKILL)
            self._process.wait()
        _keep_to(step.at + ACT_S, step)
        self._change_the_home(step)
        await sleep_until(step.until)
        if step.kind == "pause":
            self._process.send_signal(signal.SIGCONT)
        else:
            self._process = self._start()
        _keep_to(step.until + ACT_S, step)

    def _change_the_home(self, step: Step) -> None:
        data, layout, node = self._home / "data", self._layout, self._node
        forger = layout.forger()[::2]
        match step.kind:
            case "wiped_data":
                shutil.rmtree(data)
            case "old_disk":
                shutil.rmtree(data)
                shutil.copytree(self._backup, data)
            case "torn_disk":
                files.tear(data, Random(layout.seed + node))
            case "damaged_disk":
                files.damage(data, Random(layout.seed + node))
        match step.then:
            case "back_up":
                shutil.copytree(data, self._backup)
            case "use_signer":
                vault.use_signer(self._home, self._directory / VAULT / "node.json")
            case "use_files":
                vault.use_files(self._home)
            case "meet_only_the_forger":
                # It dials no true validator, and they dial a port at which nobody listens.
                hidden = listening(f"{layout.validators[node]}:{HIDDEN_PORT}")
                own = network.config(node, hidden, listening(layout.api(node)), forger, False)
                self._configure(own + network.history(node, layout.prune, forger, layout.api(0)))
            case "meet_all":
                self._configure(layout.config(node, node, forger))

    def _configure(self, text: str) -> None:
        with (self._home / "config.toml").open("w") as file:
            print(text, file=file, flush=True)
            os.fsync(file.fileno())

    def _start(self) -> subprocess.Popen[bytes]:
        environment = store.environment(self._layout.store())
        return subprocess.Popen([binary(), "node", f"--home={self._home}"], env=environment)


def _keep_to(time: float, step: Step) -> None:
    """The judge trusts the plan's times, so a machine that misses one may spoil the run."""
    if now() > time:
        say(f"LATE: this machine was {now() - time:.1f} s late for {step}")
