"""What a draft carries for a signer with no node."""

import secrets
from collections.abc import Iterator
from dataclasses import dataclass
from hashlib import sha256

from .accounts import AccountProof, Entry
from .caching import cached_property
from .encoding import Hash, encode
from .proofs import ProofFile
from .queries import Queries
from .references import Reference
from .sent import ZERO, link
from .transfers import Outcome

# A draft carries no longer one.
MAX_PROOF_BYTES = 256 << 20
_SALT_BYTES = 4


@dataclass(frozen=True)
class Link:
    transfer: Hash
    reference: Reference
    outcome: Outcome


@dataclass(frozen=True)
class SentHistory:
    """All of an account's own orders, as earlier releases put them into a draft."""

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


def fetch_proved_state(queries: Queries, sender: bytes) -> ProvedState | None:
    """The present one. None if its proof is too long."""
    state, header, _ = queries.ask(lambda reader: reader.account_proof(sender))
    proof = ProvedState(state, queries.write_proof(header))
    return proof if len(encode(proof)) <= MAX_PROOF_BYTES else None
