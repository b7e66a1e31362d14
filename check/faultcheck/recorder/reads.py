"""The questions that every node is asked while the faults go on."""

import asyncio
from random import Random
from typing import Any

from .payments import Payments
from .tap import Tap

READ_EVERY_S = 0.05


async def keep_reading(tap: Tap, node: int, payments: Payments, random: Random) -> None:
    while True:
        questions = _questions(tap, payments, random)
        random.shuffle(questions)
        for route, args in questions:
            await tap.ask(node, route, args)
            await asyncio.sleep(READ_EVERY_S)


def _questions(tap: Tap, payments: Payments, random: Random) -> list[tuple[str, dict[str, Any]]]:
    def height() -> int:
        near_the_tip = max(1, tap.height + random.randint(-3, 1))
        return random.choice([near_the_tip, random.randint(1, max(1, tap.height))])

    account = random.choice(list(payments.signers)).hex()
    questions: list[tuple[str, dict[str, Any]]] = [
        ("ready", {}),
        ("supply", {}),
        ("schedule", {}),
        ("equivocations", {}),
        ("block", {"height": height()}),
        ("evidence", {"height": height()}),
        ("commits", {"from": max(1, height() - 3), "certificates": "false"}),
        ("account", {"account": account}),
        ("statement", {"account": account, "from": height(), "limit": 10}),
    ]
    if payments.orders:
        for order in (random.choice(payments.orders), random.choice(payments.recent)):
            held = {"account": order.sender.hex(), "reference": order.reference.hex()}
            questions += [("transfer", {"id": order.id.hex()}), ("reference", held)]
    return questions
