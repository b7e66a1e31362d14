"""All of an account's own orders, in the form that proves itself against its sent record's hash."""

import logging
import secrets
from collections.abc import Iterator
from dataclasses import dataclass
from hashlib import sha256

from . import lacking
from .accounts import AccountProof, Entry
from .caching import cached_property
from .encoding import Hash, encode
from .errors import NodeError, require
from .proofs import ProofFile
from .queries import PAGE_ENTRIES, Queries
from .reader import Account, Reader
from .references import Reference
from .sent import ZERO, Sent, SentOrder, link
from .transfers import Outcome

# A draft carries no longer one.
MAX_LENGTH = 1 << 20
MAX_PROOF_BYTES = 256 << 20
_SALT_BYTES = 4

_log = logging.getLogger("keyturn")


@dataclass(frozen=True)
class Link:
    transfer: Hash
    reference: Reference
    outcome: Outcome


@dataclass(frozen=True)
class SentHistory:
    entries: tuple[Entry, ...]
    """All the account's entries before protocol version 4."""
    orders: tuple[Link, ...]

    def hashes(self) -> Iterator[bytes]:
        """That of the sent record at its start, and after each order."""
        running = ZERO
        for entry in self.entries:
            running = entry.hash_after(running)
        yield running
        for order in self.orders:
            yield (running := link(running, order.transfer, order.reference, order.outcome))

    @cached_property
    def hash(self) -> bytes:
        *_, last = self.hashes()
        return last

    @cached_property
    def references(self) -> set[bytes]:
        return self.early_references | {order.reference for order in self.orders}

    @cached_property
    def early_references(self) -> set[bytes]:
        """Those that it used before protocol version 4."""
        return {entry.reference for entry in self.entries if entry.role.is_senders}


@dataclass(frozen=True)
class ProvedState:
    """An account as a committed block left it. It shows a signer with no node the sent record."""

    state: AccountProof
    block: ProofFile


def fresh_reference(after: bytes) -> bytes:
    """A new reference that none of the orders which lead to the hash `after` can have."""
    return _salted(after, secrets.token_bytes(_SALT_BYTES))


def is_fresh(reference: bytes, after: bytes) -> bool:
    return reference == _salted(after, reference[:_SALT_BYTES])


def _salted(after: bytes, salt: bytes) -> bytes:
    return (salt + sha256(b"keyturn/1/fresh-reference" + after + salt).digest())[:16]


def fetch_history(queries: Queries, account: Account) -> SentHistory | None:
    """None if it is too long, or if the nodes have pruned a part of it."""
    if (sent := account.sent).count > MAX_LENGTH:
        return None
    reached = [0]
    try:
        return queries.ask(lambda reader: _read(reader, account, sent, reached))
    except NodeError as error:
        _log.info("no node gives all the orders of %s: %s", account.id.hex(), error)
        return None


def fetch_proved_state(queries: Queries, sender: bytes) -> ProvedState | None:
    """The present one. None if its proof is too long."""
    state, header, _ = queries.ask(lambda reader: reader.account_proof(sender))
    proof = ProvedState(state, queries.write_proof(header))
    return proof if len(encode(proof)) <= MAX_PROOF_BYTES else None


def _read(reader: Reader, account: Account, sent: Sent, reached: list[int]) -> SentHistory:
    """A node lists only the orders on its own disk. Its statement also has those in its archive.

    `reached` has the heights up to which attempts have read, since reading again is no progress.
    """
    listed = lacking.Listed(account.height + 1, [])
    if sent.height:
        listed = lacking.read(reader, account.id, sent, 0)
    entries, stated, first, known = list[Entry](), list[SentOrder](), 0, None
    while len(entries) + len(orders := max(listed.orders, stated, key=len)) < sent.count:
        require(first <= account.height, "it lists too few orders")
        page = reader.statement_page(account.id, first, account.height, PAGE_ENTRIES, known)
        entries += (it for it in page.entries if it.height < listed.activation)
        stated += (it for it in page.own_orders() if it.height >= listed.activation)
        first, known = page.through + 1, page.closing_hash
        if page.entries and page.through > reached[-1]:
            reached.append(page.through)
            reader.node.note_progress()
        elif page.entries:
            reader.node.note_claim()
    links = (Link(order.transfer, order.reference, order.outcome) for order in orders)
    history = SentHistory(tuple(entries), tuple(links))
    require(history.hash == sent.hash, "the orders do not give the account's hash")
    return history
