"""Verified reads from whichever node can answer them."""

from collections.abc import Callable, Collection, Iterator
from copy import copy
from typing import Self, TypeVar

from .accounts import Statement
from .assets import Asset
from .blocks import Evidence, Header
from .deadline import Deadline
from .errors import NodeError, require
from .node import Node, may_be_anothers
from .nodes import Nodes
from .proof_writer import ProofWriter
from .proofs import ProofFile
from .reader import Account, Reader, VerifiedReceipt
from .schedule import Schedule
from .transfers import Receipt
from .trust import Trust
from .wallet import Wallet, account_of

T = TypeVar("T")

PAGE_ENTRIES = 1000


class Queries:
    def __init__(self, nodes: Nodes, trust: Trust, timeout_s: float) -> None:
        self.nodes, self.trust, self._timeout_s = nodes, trust, timeout_s
        self._writer = ProofWriter(trust)

    def deadline(self) -> Deadline:
        return Deadline(self._timeout_s)

    def with_timeout(self, timeout_s: float) -> Self:
        other = copy(self)
        other._timeout_s = timeout_s
        return other

    def ask(
        self,
        question: Callable[[Reader], T],
        deadline: Deadline | None = None,
        give_up_on: Collection[str] = (),
        pause: Callable[[float], None] | None = None,
    ) -> T:
        floor = self._floor()
        return self.nodes.ask(
            lambda node: question(self._reader(node, floor)),
            deadline or self.deadline(),
            give_up_on,
            pause,
        )

    def ask_each(self, question: Callable[[Reader], T], deadline: Deadline) -> dict[int, T]:
        floor = self._floor()
        return self.nodes.ask_each(lambda node: question(self._reader(node, floor)), deadline)

    def ask_newest(
        self, question: Callable[[Reader], T], deadline: Deadline | None = None, at_least: int = 0
    ) -> T:
        """For a question about the present, to which a node that is cut off has an old answer."""
        floor = max(self._floor(), at_least)
        return self.nodes.ask_newest(
            lambda claim, stalled_at, node: question(
                self._reader(node, max(floor, claim), stalled_at)
            ),
            deadline or self.deadline(),
        )

    def account(
        self,
        account: bytes,
        deadline: Deadline | None = None,
        stale: bool = False,
        at_least: int = 0,
    ) -> Account:
        """The newest state that a node proves. It waits for one at the height `at_least`."""
        if not stale:
            at_least = max(at_least, self.trust.acknowledged_height())
        return self.ask_newest(lambda reader: reader.account(account, stale), deadline, at_least)

    def speak_for(self, sender: Wallet | bytes) -> bytes:
        """The id of an account. If that is given by its wallet, its passes are used from now on."""
        if isinstance(sender, Wallet):
            self.nodes.passes.add(sender)
        return account_of(sender)

    def tip(self, stale: bool = False) -> Header:
        at_least = 0 if stale else self.trust.acknowledged_height()
        return self.ask_newest(lambda reader: reader.tip(stale), at_least=at_least)

    def assets(self) -> tuple[Asset, ...]:
        return self.ask_newest(Reader.assets, at_least=self.trust.acknowledged_height())

    def await_height(self, account: bytes, height: int) -> int:
        """Returns a verified height that is no lower.

        A caller may have its height from a node that is ahead of these, so it is worth another try.
        One that is over a window above the present state is a mistake, such as a date.
        """
        patience = Deadline(min(self._timeout_s, self.nodes.patience_s))
        while height > self.trust.height:
            self.account(account, stale=True)
            if height <= self.trust.height or patience.left() <= 0:
                break
            patience.sleep(self.trust.block_s)
        window = self.trust.genesis.window_blocks
        if height > self.trust.height + window:
            self.account(account)
        tip = self.trust.height
        lack = f"not reached height {height}, only {tip}"
        require(height <= tip + window, f"the chain has {lack}")
        if height > tip:
            raise NodeError("catching_up", f"the nodes have {lack}")
        return tip

    def receipt(self, transfer: bytes, deadline: Deadline | None = None) -> VerifiedReceipt:
        try:
            return self.ask(lambda reader: reader.receipt(transfer), deadline)
        except NodeError as error:
            is_party = self.trust.is_closed and not self.nodes.passes.knows(None)
            if not may_be_anothers(error) and not (is_party and error.code == "not_found"):
                raise
            # A program might pay again on "not found".
            raise NodeError("not_permitted", error.args[1]) from None

    def proof(self, transfer: bytes) -> ProofFile:
        return self.receipt(transfer).proof

    def whole_schedule(self) -> Schedule:
        """Every handover from genesis up to the newest that has been verified."""
        anchor = self.trust.anchor
        if anchor is None:
            return Schedule(self.trust.genesis)
        return self.ask(lambda r: self._writer.from_genesis(r.node, anchor.header, is_next=True))

    def pages(
        self,
        account: bytes,
        first: int,
        last: int,
        limit: int = PAGE_ENTRIES,
        known: bytes | None = None,
    ) -> Iterator[Statement]:
        """Each page has the timeout to itself. `known` is the account's hash before `first`."""

        def next_page(reader: Reader) -> Statement:
            return reader.statement_page(account, first, last, limit, known)

        while first <= last:
            page = self.ask(next_page)
            first, known = page.through + 1, page.closing_hash
            yield page

    def _floor(self) -> int:
        """A caller must see its own payments, whichever node answers."""
        return max(1, self.trust.height)

    def _reader(self, node: Node, floor: int, stalled_at: int = 0) -> Reader:
        return Reader(self.trust, self.write_proof, node, floor, stalled_at)

    def write_proof(self, subject: Header | Receipt, evidence: Evidence | None = None) -> ProofFile:
        return self.ask(lambda reader: self._writer.write(reader.node, subject, evidence))
