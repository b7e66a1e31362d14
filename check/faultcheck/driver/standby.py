"""An episode for the remote signer: a validator's node and its standby fail in turn."""

import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from ..program import binary, keyturn, tool, until
from ..record import REJOIN_LIMIT_S, now
from ..recorder.closing import await_rejoin
from .episodes import BLOCKS
from .faults import Faults


async def signer_failover(f: Faults) -> None:
    """The standby runs on the spare host. Unlike a twin, it excuses no conflicting vote."""
    [node], standby = f.pick(1), f.net.twin
    vault = f.net.directory / f"vault{f.tap.height}"
    await keyturn("signer", "init", "--dir", vault, "--address", f.net.hosts.signer())
    async with f.noted("standby", [node]), _signer(vault) as restart, _moved(f, node, vault):
        await await_rejoin(f.tap)
        async with f.net.running_twin(node, None):
            await until(
                lambda: f.net.status(standby).get("caught_up"), REJOIN_LIMIT_S, "the standby"
            )
            async with f.down("kill", [node]):
                await _takes_over(f, node, standby, "kill")
            await until(
                lambda: f.tap.statuses[node].get("caught_up"), REJOIN_LIMIT_S, "the first node"
            )
            await f.net.freeze([standby])
            await _takes_over(f, node, node, "pause")
            f.net.signal([standby], signal.SIGCONT)
            await f.blocks(BLOCKS)
            restart()
            await f.blocks(BLOCKS)
        await await_rejoin(f.tap)
        await f.blocks(3)


async def _takes_over(f: Faults, validator: int, host: int, cause: str) -> None:
    """Once it votes, so many others go down that no block can commit without it."""
    began = now()
    await until(lambda: f.net.status(host).get("voting"), REJOIN_LIMIT_S, f"a takeover on {cause}")
    took_s = now() - began
    await until(
        lambda: not f.net.status(host).get("record_lost", True), REJOIN_LIMIT_S, "a whole record"
    )
    others = f.others([validator])
    *gone, witness = f.random.sample(others, f.spare + 1)
    async with f.down("kill", gone):
        await f.blocks(BLOCKS)
        height = f.tap.height
        proof = await f.tap.ask(witness, "evidence", {"height": height - 1})
    answer = {"took_s": took_s, "evidence": (proof.answer or {}).get("evidence")}
    f.tap.report(validator, "takeover", {"cause": cause}, began, answer)
    await until(
        lambda: all(f.tap.votes_above(n, height) for n in others), REJOIN_LIMIT_S, "the others"
    )


@asynccontextmanager
async def _signer(vault: Path) -> AsyncIterator[Callable[[], None]]:
    """Runs the signer. What it gives kills it and starts it again."""
    processes: list[subprocess.Popen[bytes]] = []
    log_file = vault.parent / f"logs/{vault.name}.log"

    def end() -> None:
        for process in processes:
            process.kill()
            process.wait()

    def restart() -> None:
        end()
        with log_file.open("a") as log:
            command = [f"{binary()}", "signer", f"--dir={vault}"]
            processes.append(subprocess.Popen(command, stdout=log, stderr=log))

    restart()
    try:
        await until(lambda: "signing" in log_file.read_text(), REJOIN_LIMIT_S, "the signer")
        yield restart
    finally:
        end()


@asynccontextmanager
async def _moved(f: Faults, node: int, vault: Path) -> AsyncIterator[None]:
    """The node's keys are in the signer meanwhile, and then in its own files again."""
    home, old = f.net.home(node), vault.with_suffix(".keys")
    credential = f"KEYTURN_SIGNER_CREDENTIAL={vault / 'operator.json'}"
    async with f.down("stop", [node]):
        shutil.move(home / "keys", old)
        shutil.copy(vault / "node.json", home / "signer.json")
        await tool("env", credential, binary(), "key", "import", "--home", home, *old.glob("*.key"))
    try:
        yield
    finally:
        async with f.down("stop", [node]):
            (home / "signer.json").unlink()
            shutil.move(old, home / "keys")
            await f.net.hosts.flush(node)
