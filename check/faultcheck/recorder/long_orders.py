"""The load of an account that pays by long orders. Its stories follow each other."""

import asyncio
from dataclasses import replace
from random import Random

from keyturn.transfers import Order, Pay, Transfer

from .payments import Payments
from .tap import Tap

LIFE_WINDOWS = 100
PAUSE_S = 0.3
OUTCOMES = ("settled", "rejected")


class LongOrders:
    def __init__(self, tap: Tap, payments: Payments, account: bytes, random: Random) -> None:
        self._tap = tap
        self._payments = payments
        self._account = account
        self._random = random
        self._signed: list[Transfer] = []

    async def send(self) -> None:
        """Ends, with every payment made, once the load does."""
        stories = [self._outwait_a_stranger, self._rivals, self._both_ways, self._row]
        while not self._payments.is_over:
            for story in self._random.sample(stories, len(stories)):
                await story()
                await self._payments.send_once(self._random.choice(self._signed))
                await asyncio.sleep(PAUSE_S)
                if self._payments.is_over:
                    return

    async def _outwait_a_stranger(self) -> None:
        order = self._order()
        attempts = [self._long(order) for _ in range(2)]
        await self._payments.give(self._account)
        await self._race(attempts)

    async def _rivals(self) -> None:
        await self._race([self._long(self._order()) for _ in range(3)])

    async def _both_ways(self) -> None:
        order = self._order()
        await self._race([self._long(order), self._payments.sign(order)])
        await self._race([self._long(self._order()), self._payments.sign(self._order())])

    async def _row(self) -> None:
        """Three bulks race, and then go in order."""
        row = [self._long(Order.bulk(self._orders(3))) for _ in range(3)]
        await asyncio.gather(*map(self._payments.insist, reversed(row)))
        for transfer in row:
            await self._race([transfer])

    async def _race(self, attempts: list[Transfer]) -> None:
        """Sends all at once, and then drafts anew each payment whose orders were void."""
        endings = await asyncio.gather(*map(self._payments.insist, attempts))
        for transfer, ending in zip(attempts, endings, strict=True):
            for order in () if ending in OUTCOMES else transfer.order.members():
                # The chain still holds the reference, should the order have had its outcome.
                while await self._payments.insist(self._long(order)) not in OUTCOMES:
                    await asyncio.sleep(PAUSE_S)

    def _last_valid(self) -> int:
        return self._tap.height + self._tap.genesis.window_blocks // 2

    def _orders(self, count: int) -> list[Order]:
        last_valid = self._last_valid()
        receivers = self._random.choices(list(self._payments.senders), k=count)
        pays = (Pay(receiver, self._random.randint(1, 9)) for receiver in receivers)
        return [Order(self._account, self._random.randbytes(16), last_valid, pay) for pay in pays]

    def _order(self) -> Order:
        return self._orders(1)[0]

    def _long(self, order: Order) -> Transfer:
        last_valid = self._tap.height + LIFE_WINDOWS * self._tap.genesis.window_blocks
        self._signed.append(self._payments.sign(replace(order, long=True, last_valid=last_valid)))
        return self._signed[-1]
