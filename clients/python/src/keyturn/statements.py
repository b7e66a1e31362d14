"""Statements of any length, between heights or dates."""

from dataclasses import replace
from datetime import date

from .accounts import Statement
from .encoding import U64, encode
from .errors import require
from .queries import Queries
from .times import block_times, end_ms, first_height_at, start_ms


def statement(
    queries: Queries, account: bytes, first: int | date, last: int | date | None, page_entries: int
) -> Statement:
    start, end = _heights(queries, account, first, last)
    # Dates may span no block. The balance is then that after the block before.
    pages = list(queries.pages(account, min(start, max(end, 1)), max(end, 1), page_entries))
    opening, closing = pages[0], pages[-1]
    time_ms = block_times(queries, [end])[end]
    if start > end or end == 0:
        balance = closing.closing_balance if end else opening.opening_balance
        entries_hash = closing.closing_hash if end else opening.opening_hash
        return Statement(start, end, balance, balance, (), entries_hash, entries_hash, time_ms)
    return replace(
        closing,
        first=start,
        opening_balance=opening.opening_balance,
        opening_hash=opening.opening_hash,
        entries=tuple(entry for page in pages for entry in page.entries),
        time_ms=time_ms,
    )


def _heights(
    queries: Queries, account: bytes, first: int | date, last: int | date | None
) -> tuple[int, int]:
    """The first is one above the last if the dates span no block."""
    from_ms = start_ms(first) if isinstance(first, date) else None
    until_ms = end_ms(last) if isinstance(last, date) else None
    in_order = from_ms is None or until_ms is None or from_ms < until_ms
    require(in_order, f"{first} is after {last}")
    needs_tip = from_ms is not None or not isinstance(last, int)
    tip = queries.account(account).height if needs_tip else 0
    start = first_height_at(queries, start_ms(first), tip) if isinstance(first, date) else first
    if isinstance(last, date):
        end = first_height_at(queries, end_ms(last), tip) - 1
    else:
        end = tip if last is None else last
    encode(start, U64), encode(end, U64)
    is_dated = from_ms is not None or until_ms is not None
    require(start <= end + is_dated, f"there are no heights from {start} to {end}")
    return start, end
