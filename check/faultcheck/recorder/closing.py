"""After the faults: reads the proofs from which the judge rebuilds the chain and the ledger."""

import asyncio
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from typing import Any

from keyturn.blocks import Handover
from keyturn.encoding import decode, from_hex

from ..program import Stuck, attempt, until
from ..record import REJOIN_LIMIT_S, now
from .tap import Tap

BODIES_AT_ONCE = 10
BODY_READERS = 8


async def await_rejoin(tap: Tap) -> None:
    height = tap.height
    await until(
        lambda: all(tap.votes_above(node, height) for node in tap.nodes),
        REJOIN_LIMIT_S,
        "every node to vote",
    )


async def read_ledger(tap: Tap, accounts: Iterable[bytes]) -> None:
    """Each account's whole statement from one node, and its balance from all."""
    for index, account in enumerate(map(bytes.hex, accounts)):
        await read_statement(tap, index, "statement", account)
        asks = (tap.ask(node, "account", {"account": account}, closing=True) for node in tap.nodes)
        await asyncio.gather(*asks)


async def read_statement(tap: Tap, turn: int, route: str, account: str) -> None:
    first = 0
    while first is not None:
        args = {"account": account, "from": first, "limit": 1000}
        first = (await _from_any(tap, turn, route, args))["next"]


async def await_backfill(tap: Tap, retention: dict[int, dict[str, Any]]) -> None:
    whole = [node for node in retention if "body_blocks" not in retention[node]]
    keepers = [node for node in retention if retention[node].get("keep_certificates")]
    await until(
        lambda: all(_earliest(tap, node, "bodies") == 1 for node in whole),
        REJOIN_LIMIT_S,
        "every node that keeps all bodies to hold them",
    )
    await until(
        lambda: all(_earliest(tap, node, "certificates") == 1 for node in keepers),
        REJOIN_LIMIT_S,
        "every node that keeps all certificates to hold them",
    )


async def audit_to_its_depth(tap: Tap, node: int, genesis: Path, retention: dict[str, Any]) -> None:
    keeps_all = retention.get("keep_certificates") or _earliest(tap, node, "certificates") == 1
    for depth in ("transfers", "certificates" if keeps_all else "seals"):
        await audit(tap, node, genesis, depth, "audit", prunes="body_blocks" in retention)


async def audit(
    tap: Tap, node: int, genesis: Path, depth: str, name: str, prunes: bool = False
) -> None:
    sent, options = now(), ("--genesis", genesis, "--node", tap.urls[node], "--depth", depth)
    report = await attempt("audit", *options, *tap.as_reader)
    tap.report(node, name, {"depth": depth, "prunes": prunes}, sent, report)


async def read_chain(tap: Tap) -> None:
    """Comes last, so that it covers every height that another answer names."""
    for node in tap.nodes:
        await tap.ask(node, "status", closing=True)
    for height in range(1, tap.height + 1):
        await _from_any(tap, height, "evidence", {"height": height})
    committees, newest = [tap.genesis.committee], 1
    while (held := len(committees) - 1) < newest:
        answer = await _from_any(tap, held, "handovers", {"after": held})
        committees += (decode(Handover, from_hex(it)).committee for it in answer["handovers"])
        newest = answer["newest"]
    if starts := [max(1, it.first_height) for it in committees if it.version >= 5]:
        await _read_bodies(tap, starts[0])


async def _read_bodies(tap: Tap, first: int) -> None:
    starts = iter(range(first, tap.height + 1, BODIES_AT_ONCE))

    async def read() -> None:
        for start in starts:
            span = {"from": start, "to": min(tap.height, start + BODIES_AT_ONCE - 1)}
            while span["from"] <= span["to"]:
                bodies = await _from_any(tap, 0, "bodies", span)
                span = span | {"from": span["from"] + len(bodies)}

    # One process takes minutes to decode a million transfers.
    with ProcessPoolExecutor(BODY_READERS, get_context("spawn")) as tap.decoders:
        # The others read on if one is stuck, so that the judge lacks only those bodies.
        readers = [asyncio.create_task(read()) for _ in range(BODY_READERS)]
        await asyncio.wait(readers)
    tap.decoders = None
    await asyncio.gather(*readers)


def _earliest(tap: Tap, node: int, kind: str) -> int | None:
    height: int | None = tap.statuses[node].get("earliest", {}).get(kind)
    return height


async def _from_any(tap: Tap, turn: int, route: str, args: dict[str, Any]) -> Any:
    for offset in tap.nodes:
        exchange = await tap.ask((turn + offset) % len(tap.nodes), route, args, closing=True)
        if exchange.ok:
            return exchange.answer
    raise Stuck(f"no node answers {route} {args}")
