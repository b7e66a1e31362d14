"""Episodes for the remote signer: a node and its standby fail in turn, and nodes die unanswered."""

import signal
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

from ..program import attempt, keyturn, until
from ..record import COMMIT_LIMIT_S, REJOIN_LIMIT_S, now
from ..recorder.closing import await_rejoin
from . import trap, vault
from .episodes import BLOCKS
from .faults import Faults
from .files import RECORD
from .trap import Trap
from .vault import Vault


async def signer_failover(f: Faults) -> None:
    """The standby runs on the spare host. Unlike a twin, it excuses no conflicting vote."""
    [node], standby = f.pick(1), f.net.twin
    async with _with_signers(f, [node]) as [(signer, _)]:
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
            signer.restart()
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


async def unstored_votes(f: Faults) -> None:
    """All nodes die just after their signers have signed, and before they have stored those votes."""
    await _die_unanswered(f, signers_die=False)


async def power_cut_with_signers(f: Faults) -> None:
    """The same, but the signers die too."""
    await _die_unanswered(f, signers_die=True)


async def _die_unanswered(f: Faults, signers_die: bool) -> None:
    async with _with_signers(f, f.net.nodes) as signers:
        await f.blocks(BLOCKS)
        for _, relay in signers:
            relay.set()
        await until(lambda: all(r.has_sprung for _, r in signers), COMMIT_LIMIT_S, "their votes")
        async with f.down(f.outage, f.net.nodes):
            for signer, relay in signers:
                relay.clear()
                if signers_die:
                    signer.restart()
        began, held = now(), await _bring_back(f)
        f.tap.report(0, "unstored", {"signers_die": signers_die}, began, {"held_back": held})
        await await_rejoin(f.tap)
        await f.blocks(3)
        await until(f.tap.all_records_are_whole, REJOIN_LIMIT_S, "whole records")


async def _bring_back(f: Faults) -> list[int]:
    """Waits for three blocks. Returns the nodes that it had to resume for that."""
    height, resumed = f.tap.height + 2, list[int]()

    def held() -> list[int]:
        return [n for n in f.net.nodes if f.tap.says(n, "held back") and n not in resumed]

    while f.tap.height <= height:
        await until(lambda: f.tap.height > height or held(), REJOIN_LIMIT_S, "the nodes' return")
        for node in held():
            resumed.append(node)
            await attempt("resume", *f.net.home_options([node]))
    return resumed


@asynccontextmanager
async def _with_signers(f: Faults, nodes: list[int]) -> AsyncIterator[list[tuple[Vault, Trap]]]:
    """Each node's keys are in a signer of its own meanwhile, and then in its files again."""
    async with f.noted("standby", nodes), AsyncExitStack() as stack:
        signers, host = [], f.net.hosts.store().rpartition(":")[0]
        for node in nodes:
            directory = f.net.directory / f"vault{node}.{f.tap.height}"
            relay = stack.enter_context(trap.running(directory / RECORD, host))
            await keyturn("signer", "init", "--dir", directory, "--address", f"{host}:{relay.port}")
            process = vault.running(directory, f"{trap.SIGNER_HOST}:{relay.port}")
            signers.append((await stack.enter_async_context(process), relay))
        waves = [nodes[first : first + f.spare] for first in range(0, len(nodes), f.spare)]
        async with f.down("stop", nodes):
            for node, (signer, _) in zip(nodes, signers, strict=True):
                await signer.take(f.net.home(node))
                await f.net.hosts.flush(node)
        await await_rejoin(f.tap)
        try:
            yield signers
        finally:
            # A node that leaves its signer may lack a standby's votes, so the chain must move.
            for leaving in waves:
                async with f.down("stop", leaving):
                    for node in leaving:
                        vault.use_files(f.net.home(node))
                        await f.net.hosts.flush(node)
                await await_rejoin(f.tap)
