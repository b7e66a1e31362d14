"""The load of protocol version 5: payments that return after the chain has stopped holding them."""

import asyncio
from dataclasses import replace
from random import Random

from keyturn.details import Details
from keyturn.transfers import Cancel, Order, Pay

from ..record import now
from .payments import Payments
from .tap import Tap

STORIES_A_SECOND = 4
LIFE_WINDOWS = 100


class Repeats:
    def __init__(self, tap: Tap, payments: Payments, dated: bytes, random: Random) -> None:
        self._tap = tap
        self._payments = payments
        self._dated = dated
        self._random = random
        self._answered: list[tuple[int, Order]] = []
        """Each with a height by which its reference had an outcome."""

    async def send(self) -> None:
        early = [self._pay, self._pay, self._withdraw]
        late = [self._repeat, self._repeat_in_a_bulk, self._rival, self._look_up, self._backdate]
        while not self._payments.is_over:
            self._payments.begin(self._random.choice(early)(self._new(self._sender())))
            released = self._tap.height - self._tap.genesis.window_blocks - 3
            if old := [order for height, order in self._answered if height < released]:
                self._payments.begin(self._random.choice(late)(self._random.choice(old)))
                self._tap.late_stories += 1
            await asyncio.sleep(self._random.expovariate(STORIES_A_SECOND))

    async def _pay(self, order: Order) -> None:
        await self._payments.pay(order)
        self._answered.append((self._tap.acknowledged, order))

    async def _withdraw(self, order: Order) -> None:
        cancel = replace(order, action=Cancel(), details=Details(order.details.created_ms))
        await asyncio.gather(self._pay(order), self._pay(self._renewed(cancel)))

    async def _repeat(self, order: Order) -> None:
        await asyncio.gather(*(self._payments.pay(self._renewed(order)) for _ in range(2)))

    async def _repeat_in_a_bulk(self, order: Order) -> None:
        if isinstance(order.action, Pay):
            new = self._new(order.sender)
            members = [new, replace(order, last_valid=new.last_valid, long=new.long)]
            await self._payments.pay(Order.bulk(self._random.sample(members, 2)))

    async def _rival(self, order: Order) -> None:
        memo = replace(order.details, memo=self._random.randbytes(9))
        rivals = [replace(order, details=memo), replace(order, action=Pay(order.sender, 10))]
        await self._payments.pay(self._renewed(self._random.choice(rivals)))

    async def _look_up(self, order: Order) -> None:
        held = {"account": order.sender.hex(), "reference": order.reference.hex()}
        await asyncio.gather(*(self._tap.ask(node, "entry", held) for node in self._tap.nodes))

    async def _backdate(self, order: Order) -> None:
        """A new payment with the old one's details, which a dated account's floor has reached."""
        await self._payments.pay(replace(self._new(order.sender), details=order.details))

    def _sender(self) -> bytes:
        return self._random.choice(
            [self._dated, self._random.choice(self._payments.strong_senders())]
        )

    def _new(self, sender: bytes) -> Order:
        random = self._random
        created = int(1000 * (now() - random.uniform(0, 3))) if sender == self._dated else None
        details = Details(created, random.randbytes(random.choice([0, 0, 12, 140])))
        pay = Pay(random.choice(self._payments.senders), random.randint(0, 9))
        return self._renewed(Order(sender, random.randbytes(16), 0, pay, details=details))

    def _renewed(self, order: Order) -> Order:
        window, is_long = self._tap.genesis.window_blocks, self._random.random() < 0.3
        life = LIFE_WINDOWS * window if is_long else window // 2
        return replace(order, last_valid=self._tap.height + life, long=is_long)
