"""A bank's own systems, which pay another bank through whichever copy of their gateway answers."""

import asyncio
from random import Random
from uuid import UUID

from ..record import now
from .accounts import FUNDS
from .clerks import Clerks
from .desk import Bank, Desk
from .iso20022 import CURRENCY
from .line import READ_EVERY_S, Feed, Fields, Line
from .tap import Tap

UNKNOWN_AGENT = "NOBODYXXXXX"
BURST = 12
RECENT = 20
STATEMENT_BLOCKS = 50


class Callers:
    def __init__(self, tap: Tap, desk: Desk, bank: Bank, other: Bank, random: Random) -> None:
        self._tap = tap
        self._desk = desk
        self._bank = bank
        self._other = other
        self._random = random
        self._payments: list[Fields] = []
        self._transactions: list[Fields] = []
        line = Line(desk, bank, random)
        self._call, self._insist = line.call, line.insist
        self._receiver = Line(desk, other, random)
        self._incoming = Feed(line, "incoming", {"holds": "true"})
        self._clerks = Clerks(tap, desk, bank, other, Random(random.random()))
        self._is_over = False

    async def work(self, rate: float) -> None:
        """Starts stories at this rate until `stop`, and returns once all have ended."""
        stories = [self._pay, self._race, self._contest, self._hang_up, self._burst, self._doomed]
        stories += [self._repeat, self._repeat, self._alter, self._look_up, self._backdate]
        stories += [self._hold, self._hold, self._transfer, self._correct, self._transfer_again]
        stories += [self._transfer, self._recall, self._enquire]
        async with asyncio.TaskGroup() as group:
            group.create_task(self._clerks.work())
            group.create_task(self._read())
            group.create_task(self._follow())
            while not self._is_over:
                group.create_task(self._random.choice(stories if self._payments else [self._pay])())
                await asyncio.sleep(self._random.expovariate(rate))

    def stop(self) -> None:
        self._is_over = self._clerks.is_over = True

    async def _pay(self) -> None:
        await self._insist("pay", {"body": self._payment()})

    async def _race(self) -> None:
        args = {"body": self._payment()}
        await asyncio.gather(*(self._insist("pay", args, copy) for copy in self._bank.gateways))

    async def _contest(self) -> None:
        payment = self._payment()
        rivals = zip(self._bank.gateways, [payment, self._altered(payment)], strict=True)
        await asyncio.gather(*(self._insist("pay", {"body": it}, copy) for copy, it in rivals))

    async def _hang_up(self) -> None:
        """The caller gives up before the answer, and asks what became of its payment."""
        payment = self._payment()
        await self._call("pay", {"body": payment}, patience_s=self._random.uniform(0, 0.3))
        for _ in range(3):
            await self._call("lookup", _naming(payment))
            await asyncio.sleep(self._random.uniform(0, 0.4))

    async def _burst(self) -> None:
        """Both copies gather the same payments into bulks, each in an order of its own."""
        payments = [self._payment() for _ in range(self._random.randint(2, BURST))]
        calls = [({"body": it}, copy) for it in payments for copy in self._bank.gateways]
        self._random.shuffle(calls)
        await asyncio.gather(*(self._insist("pay", *call) for call in calls))

    async def _doomed(self) -> None:
        flaws = [{"amount": str(3 * FUNDS)}, {"to": self._random.randbytes(32).hex()}]
        await self._insist("pay", {"body": self._payment(**self._random.choice(flaws))})

    async def _repeat(self) -> None:
        await self._insist("pay", {"body": self._random.choice(self._payments)})

    async def _alter(self) -> None:
        await self._insist("pay", {"body": self._altered(self._random.choice(self._payments))})

    async def _look_up(self) -> None:
        never_sent = {"reference": self._uuid()}
        made = self._random.choice([*self._payments, *self._transactions])
        await asyncio.gather(*(self._call("lookup", _naming(it)) for it in (made, never_sent)))

    async def _backdate(self) -> None:
        """A new payment with an old one's time, which a dated account's floor may have reached."""
        old = self._random.choice(self._payments)
        await self._insist("pay", {"body": self._payment(**_naming(old)["query"])})

    async def _hold(self) -> None:
        """The receiver's copies end it in either way or both, in a race with its expiry."""
        payment = self._payment(hold=self._random.choice([1, 2, 8]))
        answer = (await self._insist("pay", {"body": payment})).answer
        if "id" in answer and answer["outcome"] != "rejected":
            await asyncio.sleep(self._random.uniform(0, 1))
            hold, other = {"name": answer["id"]}, self._other
            ends = {it: self._random.choice(["accept", "decline", "hold"]) for it in other.gateways}
            await asyncio.gather(
                *(self._receiver.insist(it, hold, copy) for copy, it in ends.items())
            )
            await self._call("hold", hold)
            await self._insist("pay", {"body": payment})

    async def _transfer(self) -> None:
        """Two messages race that share some transactions."""
        shared = [self._transaction() for _ in range(self._random.randint(1, 3))]
        messages = ([*shared, self._flawed(self._transaction())], shared[::-1])
        await asyncio.gather(*map(self._send, messages, self._bank.gateways))

    async def _correct(self) -> None:
        """A transaction races a form of itself that cannot be paid."""
        sound, (first, second) = self._transaction(), self._bank.gateways
        flawed, is_sum_wrong = self._random.choice([(self._flawed(sound), False), (sound, True)])
        await asyncio.gather(self._send([flawed], first, is_sum_wrong), self._send([sound], second))

    async def _transfer_again(self) -> None:
        old = self._random.choice(self._transactions or [self._transaction()])
        again = self._random.choice(
            [old, old, self._flawed(old), old | {"amount": old["amount"] + 1}]
        )
        await self._send([again, self._transaction()])

    async def _recall(self) -> None:
        await self._clerks.recall(self._recent_uetr(), self._uuid())

    async def _enquire(self) -> None:
        old = self._random.choice(self._transactions or [self._transaction()])
        await self._clerks.enquire([*{old["reference"], self._recent_uetr(), self._uuid()}])

    def _recent_uetr(self) -> str:
        recent = self._transactions[-RECENT:] or [self._transaction()]
        return str(self._random.choice(recent)["reference"])

    async def _send(
        self, transactions: list[Fields], copy: int | None = None, is_sum_wrong: bool = False
    ) -> None:
        total = sum(it["amount"] for it in transactions) + is_sum_wrong
        await self._insist(
            "pacs.008", {"body": {"transactions": transactions, "total": total}}, copy
        )

    async def _read(self) -> None:
        while not self._is_over:
            first = self._random.randint(1, self._tap.height)
            first = self._random.choice([first, max(1, self._tap.height - 5)])
            span = {"from": first, "to": min(first + STATEMENT_BLOCKS, self._tap.height)}
            kinds = ["statement", "camt.053"]
            await self._call(self._random.choice(kinds), {"query": span})
            await self._call("account", {})
            await asyncio.sleep(READ_EVERY_S)

    async def _follow(self) -> None:
        while not self._is_over:
            await self._incoming.page(self._random.choice([0, 2]))
            await asyncio.sleep(self._random.uniform(0, READ_EVERY_S))

    async def book_the_rest(self) -> None:
        """Reads incoming payments and the inbox up to a height that it reports."""
        began, height, copy = now(), self._tap.height, min(self._bank.gateways)
        while (
            not (read := await self._call("account", {}, copy)).ok or read.answer["height"] < height
        ):
            await asyncio.sleep(READ_EVERY_S)
        for feed in (self._incoming, self._clerks.inbox):
            await feed.read_to_the_end(copy)
        self._desk.report(self._bank, copy, "booked", began, {"through": height})

    def _payment(self, **fields: object) -> Fields:
        name = self._random.choice([self._uuid(), f"INV/{self._random.randbytes(8).hex()}"])
        payment: Fields = {
            "reference": name,
            "to": self._other.account,
            "amount": str(self._amount()),
        }
        if self._bank.is_dated:
            payment["created"] = int(1000 * (now() - self._random.uniform(0, 3)))
        if self._random.random() < 0.3:
            payment["memo"] = f"invoice {self._random.randrange(10**6)}"
        self._payments.append(payment | fields)
        return payment | fields

    def _altered(self, payment: Fields) -> Fields:
        """It keeps the time, since with another it would be another payment."""
        changes: list[Fields] = [{"amount": str(int(payment["amount"]) + 1)}, {"to": "ab" * 32}]
        changes += [{"memo": "altered"}] + [{"hold": 1}] * ("hold" not in payment)
        return payment | self._random.choice(changes)

    def _transaction(self) -> Fields:
        transaction = {"reference": self._uuid(), "amount": self._amount(), "currency": CURRENCY}
        transaction |= {"agent": self._other.agent, "to": self._other.account}
        self._transactions.append(transaction)
        return transaction

    def _flawed(self, transaction: Fields) -> Fields:
        flaws: list[Fields] = [{"currency": "USD"}, {"agent": UNKNOWN_AGENT, "to": None}]
        return transaction | self._random.choice([*flaws, {"amount": 3 * FUNDS}])

    def _amount(self) -> int:
        """Large enough that the account runs dry now and then."""
        return self._random.randrange(1, FUNDS // 20)

    def _uuid(self) -> str:
        return str(UUID(bytes=self._random.randbytes(16), version=4))


def _naming(payment: Fields) -> Fields:
    query = {"created": payment["created"]} if "created" in payment else {}
    return {"name": payment["reference"], "query": query}
