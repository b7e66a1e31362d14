"""The load: each payment is a short story that ends with a definite answer."""

import asyncio
from collections import deque
from collections.abc import Coroutine
from dataclasses import replace
from random import Random
from traceback import format_exception
from typing import Any

from keyturn.encoding import encode
from keyturn.signer import Signer
from keyturn.transfers import Order, Pay, Transfer

from ..program import Stuck
from ..record import now
from .accounts import FUNDS, Board
from .tap import REQUEST_TIMEOUT_S, Tap

GROUP_SIZE = 12
BULK_SIZE = 8
MAX_BACKOFF_S = 2.0
FINAL_ERRORS = {
    "conflict",
    "expired",
    "forged",
    "malformed",
    "unknown_sender",
    "out_of_turn",
    "after_retired",
    "too_old",
}


class Payments:
    def __init__(self, tap: Tap, signers: list[Signer], random: Random) -> None:
        self.signers: dict[bytes, Signer | Board] = {s.keys.account_id: s for s in signers}
        self.senders = list(self.signers)
        """Those that pay each other at random. The rest pay by long orders."""
        self.is_over = False
        self.orders: list[Order] = []
        self.recent: deque[Order] = deque(maxlen=50)
        """Those that were last sent or answered, where a stale node would show."""
        self.open: set[asyncio.Task[None]] = set()
        self.failures: list[Stuck] = []
        self._tap = tap
        self._random = random

    async def send(self, rate: float) -> None:
        """Starts stories at this rate, whatever became of the earlier ones."""
        weights = {
            self.pay: 8,
            self._pay_through_two_nodes: 2,
            self._resend_later: 2,
            self._conflict: 2,
            self._doomed: 2,
            self._short_lived: 2,
            self._forge: 1,
            self._pay_a_group: 1,
            self._overlapping_bulks: 2,
        }
        while True:
            await asyncio.sleep(self._random.expovariate(rate))
            [story] = self._random.choices(list(weights), list(weights.values()))
            self.begin(story(self._order()))

    def begin(self, story: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(story)
        self.open.add(task)
        task.add_done_callback(self._end)

    def _end(self, story: asyncio.Task[None]) -> None:
        self.open.discard(story)
        if not story.cancelled() and (error := story.exception()):
            self.failures.append(Stuck(f"a story broke off: {''.join(format_exception(error))}"))

    def add(self, board: Board) -> None:
        """It pays and is paid from now on, and a thief tries it at once."""
        self.signers[board.keys.account_id] = board
        self.senders.append(board.keys.account_id)
        self.begin(self._forge(self._order(board.keys.account_id)))

    def strong_senders(self) -> list[bytes]:
        """Those that no freeze stops."""
        return [a for a in self.senders if self.signers[a].keys.suite.strength > 0]

    async def give(self, receiver: bytes) -> None:
        order = replace(
            self._order(self._random.choice(self.strong_senders())), action=Pay(receiver, 1)
        )
        await self.pay(order)

    async def pay(self, order: Order) -> None:
        await self.insist(self.sign(order))

    async def _pay_through_two_nodes(self, order: Order) -> None:
        await asyncio.gather(self.pay(order), self.pay(self._renewed(order)), self.pay(order))

    async def _resend_later(self, order: Order) -> None:
        transfer = self.sign(order)
        await self.insist(transfer)
        await asyncio.sleep(self._random.uniform(0, 5))
        await self.insist(transfer)
        await self.pay(self._renewed(order))

    async def _conflict(self, order: Order) -> None:
        async def rival() -> None:
            await asyncio.sleep(self._random.choice([0, 0, 0.2, 3]))
            await self.pay(replace(order, action=self._action()))

        await asyncio.gather(self.pay(order), rival())

    async def _doomed(self, order: Order) -> None:
        receiver = self._action().receiver
        overdraft = Pay(receiver, FUNDS * len(self.signers) + 1)
        actions = [overdraft, Pay(receiver, 0), Pay(self._random.randbytes(32), 1)]
        await self.pay(replace(order, action=self._random.choice(actions)))

    async def _short_lived(self, order: Order) -> None:
        last_valid = self._tap.height + self._random.randrange(4)
        if await self.insist(self.sign(replace(order, last_valid=last_valid))) == "expired":
            await self.pay(order)

    async def _forge(self, order: Order) -> None:
        """Of a hybrid sender's signatures, these leave one half or spoil one."""
        good = self.sign(order).signatures
        spoiled = good[:-20] + bytes([good[-20] ^ 1]) + good[-19:]
        halves = [half for half in (good[:64], good[64:]) if half != good]
        stranger = self._random.choice([s for a, s in self.signers.items() if a != order.sender])
        others = order.sign(stranger, self._tap.genesis.hash).signatures
        forgeries = [self._random.choice([spoiled, others, *halves])]
        if isinstance(board := self.signers[order.sender], Board):
            forgeries += board.forgeries(order, self._tap.genesis.hash)
        await asyncio.gather(*(self.insist(Transfer(order, forgery)) for forgery in forgeries))

    async def _overlapping_bulks(self, order: Order) -> None:
        """Each payment races in two bulks, and one also alone and one against a rival."""
        references = (self._random.randbytes(16) for _ in range(self._random.randint(2, BULK_SIZE)))
        orders = [replace(order, reference=r, action=self._action()) for r in references]
        rival = replace(orders[0], action=self._action())
        shuffled = self._random.sample([rival, *orders[1:]], len(orders))
        bulks = [Order.bulk(orders), self._renewed(Order.bulk(shuffled))]
        twice = Order.bulk([order, order])
        await asyncio.gather(self._pay_all([*bulks, orders[-1], twice]), self._forge(bulks[0]))

    async def _pay_all(self, orders: list[Order]) -> None:
        await asyncio.gather(*map(self.pay, orders))

    async def _pay_a_group(self, order: Order) -> None:
        transfers = [self.sign(order), *(self.sign(self._order()) for _ in range(GROUP_SIZE))]
        exchange = await self._tap.ask(
            self._node(), "submit", {"transfers": [encode(t).hex() for t in transfers]}
        )
        results = exchange.answer["results"] if exchange.ok else [None] * len(transfers)
        pairs = zip(transfers, results, strict=True)
        await asyncio.gather(*(self.insist(t) for t, result in pairs if not _ending(result)))

    async def insist(self, transfer: Transfer) -> str:
        """Sends the same bytes to one node after another, until an answer is final."""
        backoff_s, began = 0.1, now()
        while not (ending := await self.send_once(transfer, now() > began + REQUEST_TIMEOUT_S)):
            await asyncio.sleep(backoff_s)
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)
        self.recent += transfer.order.members()
        return ending

    async def send_once(self, transfer: Transfer, is_late: bool = False) -> str | None:
        """One that `is_late` avoids dead hosts, where a few more timeouts would use up its life."""
        live = [node for node in self._tap.nodes if is_late and node not in self._tap.down]
        node = self._random.choice(live) if live else self._node()
        encoded, is_single = encode(transfer).hex(), len(transfer.order.members()) == 1
        body = {"transfer": encoded} if is_single else {"transfers": [encoded]}
        return _ending((await self._tap.ask(node, "submit", body)).answer)

    def _order(self, sender: bytes | None = None) -> Order:
        sender = sender or self._random.choice(self.senders)
        last_valid = self._tap.height + self._tap.genesis.window_blocks // 2
        return Order(sender, self._random.randbytes(16), last_valid, self._action())

    def _action(self) -> Pay:
        """Large enough that accounts run dry, so outcomes depend on the order of execution."""
        return Pay(self._random.choice(self.senders), self._random.randrange(1, FUNDS // 4))

    def _renewed(self, order: Order) -> Order:
        return replace(order, last_valid=order.last_valid + 1)

    def sign(self, order: Order) -> Transfer:
        self.orders += order.members()
        self.recent += order.members()
        return order.sign(self.signers[order.sender], self._tap.genesis.hash)

    def _node(self) -> int:
        return self._random.choice(self._tap.nodes)


def _ending(result: Any) -> str | None:
    match result:
        case {"results": [first, *rest]}:
            return _ending(first) if all(map(_ending, rest)) else None
        case {"error": {"code": str(code)}}:
            return code if code in FINAL_ERRORS else None
        case {"outcome": str(outcome)}:
            return outcome
    return None
