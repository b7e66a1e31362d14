"""A wallet's file `last-payment`, which lets the next payment do with one certificate.

A payment may be signed at any verified height up to which its reference is unused, however old: an
old height only makes it expire sooner. So the block of the last payment will do. The command line
shares the file.
"""

from contextlib import suppress
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from typing import Self

from .accounts import Role
from .blocks import Header
from .encoding import FORMAT_VERSION, U16, Hash, decode, encode
from .errors import Invalid, NodeError
from .files import write_file
from .keys import Keys
from .node import field
from .queries import Queries
from .reader import Account, Reader

FILE_NAME = "last-payment"
# More new entries than this cost more to read than a certificate does.
MAX_NEW_ENTRIES = 256


@dataclass(frozen=True)
class LastPayment:
    format: U16
    network: Hash
    account: Hash
    header: Header
    """Of the block that holds the payment."""
    keys: Keys
    """The keys that signed it."""

    @classmethod
    def take(cls, directory: Path) -> Self | None:
        """Removes the file, so that an attempt that fails is followed by one that trusts nothing."""
        file = directory / FILE_NAME
        try:
            data = file.read_bytes()
            file.unlink()
            content, checksum = data[:-32], data[-32:]
            return decode(cls, content) if sha256(content).digest() == checksum else None
        except (OSError, Invalid):
            return None

    def write(self, directory: Path) -> None:
        content = encode(self)
        # Without the file, the next payment only fetches one more certificate.
        with suppress(OSError):
            write_file(directory / FILE_NAME, content + sha256(content).digest())

    def account_then(self, queries: Queries, account: bytes, read: int) -> Account | None:
        """The account as that block left it, if the block can stand in for the tip.

        The wallet has read at least the first `read` of the account's entries.
        """
        trust = queries.trust
        expected = (FORMAT_VERSION, trust.genesis.hash, account)
        if (self.format, self.network, self.account) != expected:
            return None
        with suppress(NodeError):
            if self._is_said_to_be_recent(queries, read) and trust.recall(self.header):
                return queries.ask(lambda r: r.account_at(account, self.header, self.keys))
        return None

    def _is_said_to_be_recent(self, queries: Queries, read: int) -> bool:
        """Whether a node says that the account has sent nothing since, so that its keys are the
        same, and that an order signed at this height has time to commit. A lie costs an attempt."""
        height = self.header.height
        latest = height + queries.trust.genesis.window_blocks // 2

        def ask_sent_record(reader: Reader) -> bool:
            said = reader.unverified_account(self.account)
            is_quiet = said.posting.entries - read <= MAX_NEW_ENTRIES
            return is_quiet and said.sent_record.height == height and said.state.height <= latest

        def ask_statement(reader: Reader) -> bool:
            tip = field(reader.node.get("/v1/status"), "height", int)
            query = f"from={height}&limit={MAX_NEW_ENTRIES}"
            page = reader.unverified_page(self.account, query, stale=False)
            sent = [entry.height for entry in page.entries if entry.role is not Role.RECEIVER]
            return sent[-1:] == [height] and tip <= page.header.height <= latest

        return queries.ask(
            ask_sent_record if queries.trust.committee.version >= 4 else ask_statement
        )
