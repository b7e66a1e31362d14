"""Finds outcomes under protocol version 5 without sending anything."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import partial
from itertools import islice

from .accounts import Entry
from .columns import former_spellings
from .committee import BLOCK_RANGES
from .earlier import results_of
from .errors import NodeError
from .intents import Intent
from .node import field, refusal
from .parallel import for_each
from .past import Use, Uses
from .queries import Queries
from .reader import Account, Reader
from .results import Judge, Result, TooOld
from .times import lowest_height_at
from .transfers import ReceiptDecoder

# So many requests fit in a node's patience, also across an ocean.
_A_TURN = 8
_A_REQUEST = 1024
_LONGEST_BLOCK_MS = BLOCK_RANGES["block_ms"][1]


def shown_by_nodes(
    queries: Queries, account: Account, intents: Sequence[Intent]
) -> dict[bytes, Result]:
    """Each result that any node proves. That a payment has none here proves nothing."""
    results, judge, deadline = dict[bytes, Result](), Judge(queries, account), queries.deadline()
    held_from = max(1, account.height - queries.trust.genesis.window_blocks)

    def ask(some: Sequence[Intent], reader: Reader) -> None:
        for intent in (it for it in some if it.reference not in results):
            path = f"/v1/accounts/{account.id.hex()}/references/{intent.reference.hex()}"
            path += "/entry" if intent.details.created_ms is None else f"?from={held_from}"
            try:
                order, record = intent.order(account.id, 0), reader.node.get(path)
                results[order.reference] = judge.by_record(reader, order, record, ReceiptDecoder())
            except NodeError as error:
                if error.code not in ("not_found", "pruned", "conflict"):
                    raise

    def ask_all(some: Sequence[Intent]) -> None:
        if not queries.ask_each(partial(ask, some), deadline):
            queries.ask(partial(ask, some), deadline)
        deadline.restart()

    turns = [intents[at : at + _A_TURN] for at in range(0, len(intents), _A_TURN)]
    for_each(turns, ask_all, deadline)
    return dict(results)


def under_former_spellings(
    queries: Queries, account: Account, intents: Sequence[Intent]
) -> dict[bytes, Result]:
    """An order that an earlier release signed may have taken effect just after the raise."""
    genesis, results = queries.trust.genesis, dict[bytes, Result]()
    if genesis.version >= 5 or account.log_since is None:
        return results
    former = ((it, name) for it in intents for name in former_spellings(genesis, it))
    while some := [*islice(former, _A_REQUEST)]:
        logged = _said_to_be_logged(queries, account, [name for _, name in some])
        for intent, name in some:
            if name.hex() in logged:
                shown = shown_by_nodes(queries, account, [replace(intent, references=[name])])
                if name in shown:
                    results[intent.reference] = shown[name]
    return results


def _said_to_be_logged(queries: Queries, account: Account, names: Sequence[bytes]) -> set[str]:
    path, body = f"/v1/accounts/{account.id.hex()}/references", [it.hex() for it in names]

    def ask(reader: Reader) -> set[str]:
        if "error" in (answer := reader.node.request("POST", path, {"references": body})):
            raise refusal(answer)
        return {field(entry, "reference", str) for entry in field(answer, "entries", list)}

    deadline = queries.deadline()
    answers = [*queries.ask_each(ask, deadline).values()] or [queries.ask(ask, deadline)]
    return set[str]().union(*answers)


def under_the_floor(
    queries: Queries, account: Account, intents: Sequence[Intent]
) -> dict[bytes, Result]:
    """The final result of each that a dated account's floor has reached."""
    times = {
        it.reference: created
        for it in intents
        if (created := it.details.created_ms) is not None and created <= (account.floor_ms or 0)
    }
    results = shown_by_nodes(queries, account, [it for it in intents if it.reference in times])
    if not (times := {name: time for name, time in times.items() if name not in results}):
        return results
    uses, last, newest = Uses(), account.height, max(times.values())
    for entry in own_entries(
        queries, account, _first_height(queries, account, min(times.values()))
    ):
        if entry.height > last:
            break
        if (created := entry.details.created_ms or 0) == times.get(entry.reference):
            uses.add([use_in(entry)])
        if created >= newest:
            # The floor has reached all of them by the time that this reference is released.
            last = min(last, entry.height + queries.trust.genesis.window_blocks)
    problem = "the payment was never made, and its `created` is too old for it to be made now"
    found = results_of(queries, account.id, [it for it in intents if it.reference in times], uses)
    return {**{reference: TooOld(problem) for reference in times}, **found, **results}


def own_entries(
    queries: Queries, account: Account, first: int, last: int | None = None
) -> Iterator[Entry]:
    """Of all its orders at those heights, by its verified statement."""
    pages = queries.pages(account.id, first, account.height if last is None else last)
    return (entry for page in pages for entry in page.entries if entry.role.is_senders)


def use_in(entry: Entry) -> Use:
    return Use(entry.reference, entry.transfer, entry.height, entry.outcome)


def _first_height(queries: Queries, account: Account, created_ms: int) -> int:
    """Any earlier block would have dropped that `created` as too far ahead."""

    def with_blocks_of(block_ms: int) -> int:
        lead_ms = queries.trust.genesis.window_blocks * block_ms // 4
        return max(
            account.log_since or 0, lowest_height_at(queries, created_ms - lead_ms, account.height)
        )

    committee, lowest = queries.trust.committee, with_blocks_of(_LONGEST_BLOCK_MS)
    # Only the present committee's interval is known.
    if committee.first_height <= lowest:
        return with_blocks_of((committee.terms or queries.trust.genesis).block_ms)
    return lowest
