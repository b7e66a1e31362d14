"""An account's incoming payments as they commit, with no gap and no repeat."""

import re
import time
from collections.abc import Iterator
from dataclasses import dataclass

from .accounts import Entry, Role
from .errors import Invalid, require
from .queries import Queries
from .times import block_times


@dataclass(frozen=True)
class Incoming:
    """A settled payment to the account. `entry.counterparty` is its sender."""

    entry: Entry
    time_ms: int
    cursor: str
    """Save it together with what the payment changed. Following from it gives the next payment."""


def follow(queries: Queries, account: bytes, cursor: str | None, since: int) -> Iterator[Incoming]:
    """Checks the cursor at once, and not at the first payment."""
    owner = f"{queries.trust.genesis.hash[:4].hex()}-{account[:8].hex()}"
    after = (since, -1) if cursor is None else _parse(cursor, owner)
    tip = queries.account(account, stale=True).height
    require(after[0] <= tip + 1, f"the chain has not reached height {after[0]}: it is at {tip}")
    return _payments(queries, account, owner, after)


def _payments(
    queries: Queries, account: bytes, owner: str, after: tuple[int, int]
) -> Iterator[Incoming]:
    first, read_hash = after[0], None
    while True:
        # In a halt nothing comes in, so an old state is no reason to stop.
        state = queries.account(account, stale=True)
        if state.entries_hash != read_hash:
            for page in queries.pages(account, first, state.height):
                received = (entry for entry in page.entries if entry.role is Role.RECEIVER)
                new = [entry for entry in received if (entry.height, entry.position) > after]
                times = block_times(queries, (entry.height for entry in new))
                for entry in new:
                    cursor = f"{owner}-{entry.height}-{entry.position}"
                    yield Incoming(entry, times[entry.height], cursor)
        first, read_hash = max(first, state.height + 1), state.entries_hash
        time.sleep(queries.trust.block_s)


def _parse(cursor: str, owner: str) -> tuple[int, int]:
    parts = re.fullmatch("([0-9a-f]{8}-[0-9a-f]{16})-([0-9]{1,20})-([0-9]{1,10})", cursor.strip())
    if parts is None:
        raise Invalid(f"{cursor!r:.80} is not a cursor")
    require(parts[1] == owner, "the cursor is of another account or network")
    return int(parts[2]), int(parts[3])
