"""What a record proves. Whatever fails its proof is left out here, and a rule reports it."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import Any, TypeVar, cast

from keyturn.accounts import Entry, Role, Statement, StatementPage
from keyturn.blocks import Certificate, Contents, Evidence, Handover, Header
from keyturn.controls import Control, Notice
from keyturn.encoding import decode, from_hex
from keyturn.errors import Invalid, require
from keyturn.hashing import tree_of
from keyturn.schedule import Schedule
from keyturn.transfers import Order, Transfer

from ..record import Exchange, Fault, Record
from .books import Books
from .tally import MISSHAPEN
from .timeline import Highest, Timeline

T = TypeVar("T")
Life = tuple[int, int | None]
"""A node, and how often it has restarted if that is certain."""

# Stands in where an answer has too few results. No rule allows its code.
NO_RESULT = {"error": {"code": "no result"}}


def parse(kind: type[T], text: str) -> T:
    return cast(T, _parse(cast(Any, kind), text))


@lru_cache(maxsize=1 << 16)
def _parse(kind: Any, text: str) -> Any:
    return decode(kind, from_hex(text))


@dataclass(frozen=True)
class Send:
    """One payment of a request, the signed transfer that it is a member of, and its own result. That is empty if none came."""

    exchange: Exchange
    transfer: Transfer
    order: Order
    result: dict[str, Any]

    @property
    def error(self) -> str | None:
        return cast(str | None, self.result.get("error", {}).get("code"))

    @property
    def acknowledged(self) -> bool:
        return "outcome" in self.result and not self.error

    def __str__(self) -> str:
        exchange = self.exchange
        return f"{self.order.id.hex()} sent to node {exchange.node} at {exchange.sent:.3f}"


class Facts:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.genesis = record.genesis
        self.nodes = range(len(record.genesis.validators))
        if not record.exchanges:
            raise ValueError("the record is empty")
        # The last reads come one by one, so they say nothing about when blocks committed.
        watched = [e for e in record.exchanges if e.route == "status" and not e.closing]
        whole = min(e.sent for e in watched), max(e.done for e in watched)
        self.timeline = Timeline(record.faults, record.genesis.committee, whole)
        self._by_route = defaultdict(list)
        for exchange in record.exchanges:
            self._by_route[exchange.route].append(exchange)
        self._verified: set[str] = set()

    def asked(self, *routes: str) -> Iterator[Exchange]:
        return (exchange for route in routes for exchange in self._by_route[route])

    def answered(self, *routes: str) -> Iterator[Exchange]:
        return (exchange for exchange in self.asked(*routes) if exchange.ok)

    def statuses_during(self, fault: Fault, node: int) -> list[dict[str, Any]]:
        own = (exchange for exchange in self.answered("status") if exchange.node == node)
        return [e.answer for e in own if fault.sure_from < e.sent and e.done < fault.sure_until]

    @cached_property
    def schedule(self) -> Schedule:
        schedule = Schedule(self.genesis)
        with suppress(Invalid, *MISSHAPEN):
            for exchange in self.answered("handovers"):
                for text in exchange.answer["handovers"]:
                    schedule = schedule.add(parse(Handover, text))
        return schedule

    def evidence(self, exchange: Exchange) -> Evidence:
        text = exchange.answer["evidence"]
        evidence = parse(Evidence, text)
        if text not in self._verified:
            self.schedule.check_evidence(evidence)
            self._verified.add(text)
        require(evidence.header.height == exchange.args["height"], "it is of another height")
        return evidence

    @cached_property
    def certificates(self) -> list[Certificate]:
        certificates = []
        for exchange in self.answered("evidence"):
            with suppress(Invalid, *MISSHAPEN):
                certificates.append(self.evidence(exchange).certificate)
        return certificates

    @cached_property
    def headers(self) -> dict[int, Header]:
        """The final chain."""
        headers = {}
        for exchange in self.answered("evidence"):
            if exchange.closing:
                with suppress(Invalid, *MISSHAPEN):
                    headers[exchange.args["height"]] = self.evidence(exchange).header
        return headers

    def require_on_chain(self, height: int, block: bytes) -> None:
        require(height == 0 or height in self.headers, f"the final chain has no block {height}")
        final = self.headers[height].hash if height else self.genesis.hash
        require(block == final, f"block {height} is {block.hex()} here and finally {final.hex()}")

    def first_of_version(self, version: int) -> int | None:
        heights = (h for h in self.headers if self.schedule.committee(h).version >= version)
        return min(heights, default=None)

    @cached_property
    def bodies(self) -> dict[int, tuple[Contents, list[Control]]]:
        """The contents and control messages of the final chain, from version 5 on."""
        bodies = {}
        for exchange in self.answered("bodies"):
            for height, body in enumerate(exchange.answer, exchange.args["from"]):
                with suppress(Invalid, *MISSHAPEN):
                    contents = parse(Contents, body["contents"])
                    controls = [parse(Control, text) for text in body["controls"]]
                    contents.check(self.headers[height])
                    if tree_of(controls) == contents.controls:
                        bodies[height] = contents, controls
        return bodies

    @cached_property
    def controls(self) -> list[tuple[int, Control]]:
        """Each with its height, in the chain's order."""
        return [(height, it) for height in sorted(self.bodies) for it in self.bodies[height][1]]

    def notices(self, kind: type[T]) -> Iterator[tuple[int, Control, T]]:
        for height, control in self.controls:
            if isinstance(control.request, Notice) and isinstance(control.request.word, kind):
                yield height, control, control.request.word

    def weight(self, nodes: Collection[int]) -> int:
        return sum(it.weight for it in self.genesis.committee.members if it.id in nodes)

    def is_quorum(self, nodes: Collection[int]) -> bool:
        return self.genesis.committee.is_quorum(self.weight(nodes))

    def statement(self, exchange: Exchange) -> Statement:
        page = parse(StatementPage, exchange.answer["page"])
        self.require_on_chain(page.header.height, page.header.hash)
        account = from_hex(exchange.args["account"])
        return page.check(account, exchange.args["from"], exchange.answer["through"])

    @cached_property
    def ledger(self) -> dict[bytes, list[Entry]]:
        """Every entry of the recorder's accounts, from the closing statements."""
        return self._entries("statement", self.record.accounts)

    @cached_property
    def books(self) -> Books:
        """The same for the accounts that gateways serve."""
        accounts = {from_hex(call.args["bank"]) for call in self.record.calls}
        return Books(self._entries("book", accounts), self.record.calls)

    def _entries(self, route: str, accounts: Collection[bytes]) -> dict[bytes, list[Entry]]:
        ledger: dict[bytes, list[Entry]] = {account: [] for account in accounts}
        for exchange in self.answered(route):
            if exchange.closing:
                with suppress(Invalid, *MISSHAPEN):
                    ledger[from_hex(exchange.args["account"])] += self.statement(exchange).entries
        return ledger

    def balance(self, account: bytes, height: int) -> int:
        return sum(entry.change for entry in self.ledger[account] if entry.height <= height)

    @cached_property
    def payments(self) -> list[tuple[bytes, Entry]]:
        """Each committed payment's or cancellation's sender and entry, in the order of execution."""
        own = (Role.PAYER, Role.CANCELLER)
        paid = [(a, e) for a, es in self.ledger.items() for e in es if e.role in own]
        return sorted(paid, key=lambda payment: (payment[1].height, payment[1].position))

    @cached_property
    def by_id(self) -> dict[bytes, Entry]:
        return {entry.transfer: entry for _, entry in self.payments}

    @cached_property
    def by_reference(self) -> dict[tuple[bytes, bytes], Entry]:
        return {(sender, entry.reference): entry for sender, entry in self.payments}

    @cached_property
    def sends(self) -> list[Send]:
        sends: list[Send] = []
        for exchange in self.asked("submit"):
            texts = exchange.args.get("transfers") or [exchange.args["transfer"]]
            answer = exchange.answer if isinstance(exchange.answer, dict) else {}
            transfers = (parse(Transfer, text) for text in texts)
            members = [(t, order) for t in transfers for order in t.order.members()]
            results = answer.get("results", [answer] * len(members))
            padded = [*results, *[NO_RESULT] * len(members)]
            sends += (
                Send(exchange, *member, result)
                for member, result in zip(members, padded, strict=False)
            )
        return sends

    @cached_property
    def first_sent(self) -> dict[tuple[bytes, bytes], float]:
        """By sender and reference."""
        newest_first = sorted(self.sends, key=lambda send: -send.exchange.sent)
        return {(s.order.sender, s.order.reference): s.exchange.sent for s in newest_first}

    @cached_property
    def orders(self) -> dict[bytes, Order]:
        return {send.order.id: send.order for send in self.sends}

    @cached_property
    def genuine(self) -> set[Transfer]:
        """The sent transfers whose signatures are good."""
        genuine = set()
        for transfer in {send.transfer for send in self.sends}:
            keys = self.record.accounts[transfer.order.sender]
            with suppress(Invalid):
                transfer.check(keys, self.genesis.hash, 4 if transfer.order.after else 5)
                genuine.add(transfer)
        return genuine

    @cached_property
    def reported(self) -> list[tuple[Exchange, int]]:
        """Each time that a node called a height committed."""
        statuses = [(e, e.answer["height"]) for e in self.answered("status")]
        return statuses + [(s.exchange, s.result["height"]) for s in self.sends if s.acknowledged]

    @cached_property
    def known(self) -> Highest:
        return Highest((exchange.done, height) for exchange, height in self.reported)

    def own_height(self, exchange: Exchange) -> int:
        """The highest that the answering process had reported before it was asked."""
        reported = self.reported_by_life.get(self.life(exchange))
        return reported.at(exchange.sent) if reported else 0

    def highest_tip(self, exchange: Exchange) -> int:
        """The answering node's tip may be above any that was reported, by more if polls are slow."""
        return max(self.known.at(exchange.done) + 2, self.next_height(exchange) or 0)

    def next_height(self, exchange: Exchange) -> int | None:
        """That of the first status for which the answering process was asked afterwards."""
        statuses = self._statuses_by_life.get(self.life(exchange), [])
        place = bisect_left(statuses, exchange.done, key=lambda status: status.sent)
        return statuses[place].answer["height"] if place < len(statuses) else None

    @cached_property
    def _statuses_by_life(self) -> dict[Life, list[Exchange]]:
        statuses = defaultdict(list)
        for status in sorted(self.answered("status"), key=lambda status: status.sent):
            statuses[self.life(status)].append(status)
        return {life: own for life, own in statuses.items() if life[1] is not None}

    def life(self, exchange: Exchange) -> Life:
        return exchange.node, self.timeline.life(exchange)

    @cached_property
    def reported_by_life(self) -> dict[Life, Highest]:
        seen = defaultdict(list)
        for exchange, height in self.reported:
            seen[self.life(exchange)].append((exchange.done, height))
        return {life: Highest(heights) for life, heights in seen.items() if life[1] is not None}
