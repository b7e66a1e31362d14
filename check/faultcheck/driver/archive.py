"""Episodes for the nodes that keep their history in an object store, which fails."""

import asyncio
import math
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from ..program import Stuck, attempt, until
from ..record import GENESIS, REJOIN_LIMIT_S, now
from ..recorder.closing import audit, await_backfill, await_rejoin
from .faults import Faults, Held
from .network import EPOCH_BLOCKS
from .store import ARCHIVE, Trouble, garbled

# The docs promise no alert for a store that is only slow.
SLOW = (Trouble.HUNG, Trouble.MUTE)
DAMAGED_EPOCHS = 3


async def failing_store(f: Faults) -> None:
    """It fails in each way for more than an epoch, and the nodes then catch up with it."""
    nodes = f.net.archivers
    for trouble in f.random.sample(list(Trouble), len(Trouble)):
        await _await_archived(f)
        async with _troubled(f, trouble):
            await f.blocks(EPOCH_BLOCKS + 3)
            if trouble not in SLOW:
                await until(
                    lambda: all(f.tap.statuses[node].get("archive_trouble") for node in nodes),
                    REJOIN_LIMIT_S,
                    f"an alert of a store that {trouble.value}",
                )


async def restart_without_the_store(f: Faults) -> None:
    """One node is wiped and the others lose power, and all must vote while the store is away."""
    wiped, *rest = f.net.archivers
    async with _troubled(f, Trouble.AWAY, "slow_store"):
        async with (
            f.down("wiped_data", [wiped]),
            f.down(f.outage, [*rest, *f.others([wiped, *rest])[:1]]),
        ):
            pass
        await await_rejoin(f.tap)
        await f.blocks(3)


def _troubled(f: Faults, trouble: Trouble, kind: str = "") -> Held:
    @asynccontextmanager
    async def held() -> AsyncIterator[None]:
        f.net.store.trouble = trouble
        try:
            yield
        finally:
            f.net.store.trouble = None

    kind = kind or ("slow_store" if trouble in SLOW else "failed_store")
    return f.noted(kind, f.net.archivers, held())


async def damaged_store(f: Faults) -> None:
    """It loses one of the first epochs' bodies, and changes a byte of another's."""
    await f.blocks(max(0, DAMAGED_EPOCHS * EPOCH_BLOCKS - f.tap.height))
    await _await_archived(f)
    objects = f.net.store.objects
    first = sorted(key for key in objects if key.endswith(".bodies"))[:DAMAGED_EPOCHS]
    lost, changed = f.random.sample(first, 2)
    async with f.noted("damaged_store", f.net.archivers):
        del objects[lost]
        objects[changed] = garbled(objects[changed])


async def spare_a_copy(f: Faults, lost: list[int]) -> None:
    """If only nodes that prune keep their disks, they first read what the store may have damaged.

    Nothing promises that they have found that by themselves, and no copy would be left to mend it from.
    """
    if all(map(f.net.prunes, f.others(lost))):
        first = ("--depth", "transfers", "--to", DAMAGED_EPOCHS * EPOCH_BLOCKS - 1)
        options = ("--genesis", f.net.directory / GENESIS, *first, *f.tap.as_reader)
        for node in f.net.archivers:
            report = await attempt("audit", "--node", f.tap.urls[node], *options)
            if not report.get("ok"):
                raise Stuck(f"node {node} has not mended its archive: {report}")


async def inspect_the_store(f: Faults) -> None:
    """Each node must serve all history, and the store must then hold it by itself."""
    tap, genesis = f.tap, f.net.directory / GENESIS
    await await_backfill(tap, {node: {} for node in f.net.archivers})

    async def inspect(node: int) -> None:
        await audit(tap, node, genesis, "transfers", "served")
        for answer in tap.first_receipts:
            held = {"account": answer["sender"], "reference": answer["reference"]}
            await asyncio.gather(
                tap.ask(node, "transfer", {"id": answer["id"]}, closing=True),
                tap.ask(node, "reference", held, closing=True),
            )

    # The load goes on, so each audit that waited for another would have more to read.
    await asyncio.gather(*map(inspect, f.net.archivers))
    height = await _await_archived(f)
    options = ("--genesis", genesis, "--archive", ARCHIVE, "--depth", "transfers", "--to", height)
    began, report = now(), await attempt("audit", *options, environment=f.net.environment)
    answer = {"audit": report, "changes": f.net.store.changes}
    tap.report(0, "store", {"nodes": f.net.archivers, "through": height}, began, answer)


async def _await_archived(f: Faults) -> int:
    """Waits until every node has the last finished epoch in the store, and returns its end.

    A wiped node goes through every epoch again, on a thread that yields to all others, and from the
    newest down if it has skipped them. So the limit is on each step here, and only a timed run holds
    the whole wait to it.
    """
    began, height = now(), max(0, f.tap.height // EPOCH_BLOCKS * EPOCH_BLOCKS - 1)

    def work_left() -> float:
        """The blocks that the nodes have yet to fetch and to archive, and one for each alert."""
        statuses = [f.tap.statuses[node] for node in f.net.archivers]
        if not all(statuses):
            return math.inf
        unfetched = sum(max(0, (it["earliest"]["bodies"] or 1) - 1) for it in statuses)
        unarchived = sum(max(0, height - (it["archived"] or 0)) for it in statuses)
        troubled = sum(bool(it.get("archive_trouble")) for it in statuses)
        return unarchived + troubled + (unfetched if unarchived else 0)

    least = math.inf

    def has_advanced() -> bool:
        return work_left() < least

    while least:
        await until(has_advanced, REJOIN_LIMIT_S, f"progress in archiving up to block {height}")
        least = work_left()
    f.tap.report(0, "archived", {"height": height}, began, {})
    return height
