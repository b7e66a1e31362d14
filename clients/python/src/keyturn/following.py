"""An account's incoming payments as they commit, with no gap and no repeat."""

import logging
import time
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from typing import Literal

from .accounts import Entry, Role, Statement, StatementPage
from .blocks import Header
from .cursors import Cursor
from .encoding import U64, decode, encode
from .errors import NodeError, Timeout, require
from .node import Node
from .queries import Queries
from .times import block_times
from .trust import Trust

Start = int | Literal["now"]

# One node pushes the pages. If it proves no recent block for this long, all nodes are asked.
MAX_UNPROVED_S = 10
# A node sends a sign of life every two seconds.
SILENCE_S = 3
_SIGN_OF_LIFE = b"\0"

_log = logging.getLogger("keyturn")


@dataclass(frozen=True)
class Incoming:
    """A settled payment to the account, or news of a hold. `entry.counterparty` is its sender."""

    entry: Entry
    time_ms: int
    cursor: str
    """Save it together with what the payment changed. Following from it gives the next payment."""


def cursor_now(queries: Queries, account: bytes) -> Cursor:
    state = queries.account(account, stale=False)
    return Cursor(_owner(queries, account), state.height + 1, 0, state.entries_hash)


def follow(
    queries: Queries, account: bytes, text: str | None, since: Start, holds: bool
) -> Iterator[Incoming]:
    """Checks the cursor at once, and not at the first payment."""
    owner = _owner(queries, account)
    if text is not None:
        # It is past the tip only of nodes that are behind, and those are waited for.
        cursor = Cursor.parse(text)
        require(cursor.owner == owner, "the cursor is of another account or network")
    elif since == "now":
        cursor = cursor_now(queries, account)
    else:
        queries.account(account, stale=True)
        encode(since, U64)
        queries.await_height(account, since - 1)
        cursor = Cursor(owner, since, 0, None)
    roles = {Role.RECEIVER, Role.CREDITOR} if holds else {Role.RECEIVER}
    return _payments(queries, account, cursor, roles)


def _owner(queries: Queries, account: bytes) -> bytes:
    return queries.trust.genesis.hash[:4] + account[:8]


def _payments(
    queries: Queries, account: bytes, cursor: Cursor, roles: set[Role]
) -> Iterator[Incoming]:
    has_caught_up = False
    while True:
        try:
            # In a halt nothing comes in, so an old state is no reason to stop.
            state = queries.account(account, stale=True)
            if state.height + 1 < cursor.height:
                _log.warning("still following %s: the nodes are behind the cursor", account.hex())
            elif state.entries_hash != cursor.entries_hash:
                for page in queries.pages(
                    account, cursor.height, state.height, known=cursor.entries_hash
                ):
                    follows = cursor.entries_hash in (None, page.opening_hash)
                    require(follows, "the cursor is of another history")
                    yield from _new_payments(queries, page, cursor, roles)
                    cursor = Cursor(cursor.owner, page.through + 1, 0, page.closing_hash)
            if cursor.height <= state.height:
                cursor = Cursor(cursor.owner, state.height + 1, 0, state.entries_hash)
            has_caught_up = True
            pushed = partial(_pushed_pages, queries.trust, account, cursor)
            for page, header in queries.nodes.listen(pushed, MAX_UNPROVED_S):
                yield from _new_payments(queries, page, cursor, roles, header)
                cursor = Cursor(cursor.owner, page.through + 1, 0, page.closing_hash)
                # A block that is far ahead of the clock may be of any age.
                if abs(time.time() - header.time_ms / 1000) > MAX_UNPROVED_S:
                    break
        except (Timeout, NodeError) as error:
            # Once it has worked, a refusal is no slip of the caller's. A node that has lost its disk,
            # say, answers `pruned` until it has fetched the blocks again.
            if isinstance(error, NodeError) and not has_caught_up:
                raise
            _log.warning("still following %s: %s", account.hex(), error)
        time.sleep(queries.trust.block_s)


def _pushed_pages(
    trust: Trust, account: bytes, cursor: Cursor, node: Node
) -> Iterator[tuple[Statement, Header]]:
    first, known = cursor.height, cursor.entries_hash
    query = f"from={first}" + (f"&hash_before={known.hex()}" if known else "")
    for frame in node.frames(f"/v1/accounts/{account.hex()}/statement/follow?{query}", SILENCE_S):
        if frame == _SIGN_OF_LIFE:
            continue
        page = decode(StatementPage, frame[1:])
        statement = page.check(account, first, page.header.height, known)
        require(known in (None, statement.opening_hash), "the page does not follow the last")
        trust.prove(node, page.header)
        yield statement, page.header
        first, known = statement.through + 1, statement.closing_hash


def _new_payments(
    queries: Queries, page: Statement, after: Cursor, roles: set[Role], proved: Header | None = None
) -> list[Incoming]:
    new, running = [], page.opening_hash
    for height, group in groupby(page.entries, lambda entry: entry.height):
        entries, before_block = list(group), running
        for entry in entries:
            running = entry.hash_after(running)
        received = [entry for entry in entries if entry.role in roles]
        for entry in received:
            if entry is received[-1]:
                new.append((entry, Cursor(after.owner, height + 1, 0, running)))
            else:
                new.append((entry, Cursor(after.owner, height, entry.position + 1, before_block)))
    new = [it for it in new if (it[0].height, it[0].position) >= (after.height, after.position)]
    times = {proved.height: proved.time_ms} if proved else {}
    times |= block_times(queries, {entry.height for entry, _ in new} - times.keys())
    return [Incoming(entry, times[entry.height], str(cursor)) for entry, cursor in new]
