"""Statements of any length, between heights or dates."""

import time
from dataclasses import replace
from datetime import date, tzinfo

from .accounts import Statement
from .encoding import U64, encode
from .errors import require
from .queries import Queries
from .times import block_times, end_ms, first_height_at, start_ms


def statement(
    queries: Queries,
    account: bytes,
    first: int | date,
    last: int | date | None,
    zone: tzinfo,
    page_entries: int,
) -> Statement:
    start, end, closed = _heights(queries, account, first, last, zone)
    # Dates may span no block. The balance is then that after the block before.
    pages = list(queries.pages(account, min(start, max(end, 1)), max(end, 1), page_entries))
    opening, closing = pages[0], pages[-1]
    time_ms = block_times(queries, [end])[end]
    if start > end or end == 0:
        balance = closing.closing_balance if end else opening.opening_balance
        entries_hash = closing.closing_hash if end else opening.opening_hash
        return Statement(
            start, end, balance, balance, (), entries_hash, entries_hash, time_ms, closed
        )
    return replace(
        closing,
        first=start,
        opening_balance=opening.opening_balance,
        opening_hash=opening.opening_hash,
        entries=tuple(entry for page in pages for entry in page.entries),
        time_ms=time_ms,
        closed=closed,
    )


def _heights(
    queries: Queries, account: bytes, first: int | date, last: int | date | None, zone: tzinfo
) -> tuple[int, int, bool]:
    """Also whether the period is over. The first is one above the last if it spans no block."""
    from_ms = start_ms(first, zone) if isinstance(first, date) else None
    until_ms = end_ms(last, zone) if isinstance(last, date) else None
    in_order = from_ms is None or until_ms is None or from_ms < until_ms
    require(in_order, f"{first} is after {last}")
    if last is None or isinstance(last, date):
        tip = queries.account(account).height
        end = tip if until_ms is None else first_height_at(queries, until_ms, tip) - 1
        # Blocks whose time has run ahead close nothing, since that time may be set back.
        closed = end < tip and until_ms is not None and time.time() * 1000 >= until_ms
    else:
        encode(last, U64)
        tip, end, closed = queries.await_height(account, last), last, True
    start = (
        first_height_at(queries, start_ms(first, zone), tip) if isinstance(first, date) else first
    )
    encode(start, U64)
    is_dated = from_ms is not None or until_ms is not None
    require(start <= end + is_dated, f"there are no heights from {start} to {end}")
    return start, end, closed
