"""Callers that go on asking a closed network for what it must not show them."""

import asyncio
from random import Random
from typing import Any

from .payments import Payments
from .tap import Tap

ASK_EVERY_S = 0.1
STRANGER = "stranger"
NEIGHBOUR = "neighbour"
REPLACED_KEYS = "replaced keys"
REMOVED_READER = "removed reader"


async def keep_snooping(tap: Tap, node: int, payments: Payments, random: Random) -> None:
    """Each caller begins once it has a pass, which is before it is barred."""
    while True:
        await asyncio.sleep(ASK_EVERY_S)
        if tap.passes and payments.recent:
            who = random.choice([STRANGER, NEIGHBOUR, REPLACED_KEYS, REMOVED_READER])
            own = tap.passes[who].account if who != STRANGER else None
            is_own = own is not None and (who == REPLACED_KEYS or random.random() < 0.25)
            questions = _about(tap, own) if own and is_own else _about_others(tap, payments, random)
            await tap.snoop(node, who, is_own, *random.choice(questions))


def _about(tap: Tap, account: str) -> list[tuple[str, dict[str, Any]]]:
    return [
        ("account", {"account": account}),
        ("statement", {"account": account, "from": max(1, tap.height - 5), "limit": 10}),
    ]


def _about_others(tap: Tap, payments: Payments, random: Random) -> list[tuple[str, dict[str, Any]]]:
    order, height = random.choice(payments.recent), max(1, tap.height - random.randint(0, 20))
    return [
        *_about(tap, order.sender.hex()),
        ("transfer", {"id": order.id.hex()}),
        ("reference", {"account": order.sender.hex(), "reference": order.reference.hex()}),
        ("supply", {}),
        ("metrics", {}),
        ("bodies", {"from": height, "to": height}),
        ("commits", {"from": max(1, height - 3), "certificates": "false", "transfers": "true"}),
    ]
