"""The load of an account that pays by long orders. Its stories follow each other."""

import asyncio
from dataclasses import replace
from random import Random

from keyturn.accounts import AccountProof
from keyturn.encoding import decode
from keyturn.sent import link
from keyturn.transfers import Order, Outcome, Pay, Transfer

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
        if self._tap.version < 4:
            await self._wait_for_the_version()
        stories = [self._outwait_a_stranger, self._rivals, self._both_ways, self._overtaken]
        stories += [self._row]
        while not self._payments.is_over:
            for story in self._random.sample(stories, len(stories)):
                await story(await self._record())
                await self._payments.send_once(self._random.choice(self._signed))
                await asyncio.sleep(PAUSE_S)
                if self._payments.is_over:
                    return

    async def _wait_for_the_version(self) -> None:
        """The order names the account's earlier entries, and is sent until version 4 takes it."""
        await self._payments.pay(self._order())
        order = self._order()
        transfer = self._long(order, await self._record())
        while self._tap.version < 4 and not self._payments.is_over:
            await self._payments.send_once(transfer)
            await asyncio.sleep(PAUSE_S)
        if self._tap.version < 4:
            # The order was drafted before the wait, and may have expired since.
            await self._payments.pay(replace(order, last_valid=self._last_valid()))
        else:
            await self._race([transfer])

    async def _outwait_a_stranger(self, after: bytes) -> None:
        order = self._order()
        attempts = [self._long(order, after) for _ in range(2)]
        await self._payments.give(self._account)
        await self._race(attempts)

    async def _rivals(self, after: bytes) -> None:
        await self._race([self._long(self._order(), after) for _ in range(3)])

    async def _both_ways(self, after: bytes) -> None:
        order = self._order()
        await self._race([self._long(order, after), self._payments.sign(order)])

    async def _overtaken(self, after: bytes) -> None:
        await self._race([self._long(self._order(), after), self._payments.sign(self._order())])

    async def _row(self, after: bytes) -> None:
        """Each bulk names the hash that the one before leaves. They race, and then go in order."""
        row = []
        for _ in range(3):
            row.append(self._long(Order.bulk(self._orders(3)), after))
            for member in row[-1].order.members():
                after = link(after, member.id, member.reference, Outcome())
        await asyncio.gather(*map(self._payments.insist, reversed(row)))
        for transfer in row:
            await self._race([transfer])

    async def _race(self, attempts: list[Transfer]) -> None:
        """Sends all at once, and then drafts anew each payment whose orders were void."""
        endings = await asyncio.gather(*map(self._payments.insist, attempts))
        for transfer, ending in zip(attempts, endings, strict=True):
            for order in () if ending in OUTCOMES else transfer.order.members():
                # The chain still holds the reference, should the order have had its outcome.
                while (
                    await self._payments.insist(self._long(order, await self._record()))
                    not in OUTCOMES
                ):
                    await asyncio.sleep(PAUSE_S)

    async def _record(self) -> bytes:
        """The hash of the account's sent record, after every outcome that the recorder has seen."""
        since, args = self._tap.acknowledged, {"account": self._account.hex()}
        while True:
            read = await self._tap.ask(self._random.choice(self._tap.nodes), "account", args)
            if read.ok and read.answer["height"] >= since:
                return decode(AccountProof, bytes.fromhex(read.answer["proof"])).sent_record.hash
            await asyncio.sleep(0.1)

    def _last_valid(self) -> int:
        return self._tap.height + self._tap.genesis.window_blocks // 2

    def _orders(self, count: int) -> list[Order]:
        last_valid = self._last_valid()
        receivers = self._random.choices(list(self._payments.senders), k=count)
        pays = (Pay(receiver, self._random.randint(1, 9)) for receiver in receivers)
        return [Order(self._account, self._random.randbytes(16), last_valid, pay) for pay in pays]

    def _order(self) -> Order:
        return self._orders(1)[0]

    def _long(self, order: Order, after: bytes) -> Transfer:
        last_valid = self._tap.height + LIFE_WINDOWS * self._tap.genesis.window_blocks
        is_logged = self._tap.version >= 5
        order = replace(order, after=None if is_logged else after, long=is_logged)
        self._signed.append(self._payments.sign(replace(order, last_valid=last_valid)))
        return self._signed[-1]
