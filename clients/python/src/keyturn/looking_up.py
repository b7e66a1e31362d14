"""Finds outcomes under protocol version 5 without sending anything."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import islice
from math import inf

from .accounts import Entry
from .committee import BLOCK_RANGES
from .earlier import results_of
from .errors import NodeError, unless_refused
from .intents import Intent
from .node import field, refusal
from .parallel import for_each
from .past import Use, Uses
from .queries import Queries
from .reader import Account, Reader
from .references import namesake, of_transaction
from .results import Judge, Result, TooOld, best_of, has_taken_effect, is_claim, is_of_transaction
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

    def ask(some: Sequence[Intent], reader: Reader) -> None:
        for intent in (it for it in some if it.reference not in results):
            with unless_refused("not_found", "pruned", "conflict", "reused"):
                results[intent.reference] = _shown(judge, account, intent, reader)

    def ask_all(some: Sequence[Intent]) -> None:
        if not queries.ask_each(partial(ask, some), deadline):
            queries.ask(partial(ask, some), deadline)
        deadline.restart()

    turns = [intents[at : at + _A_TURN] for at in range(0, len(intents), _A_TURN)]
    for_each(turns, ask_all, deadline)
    return dict(results)


def _shown(judge: Judge, account: Account, intent: Intent, reader: Reader) -> Result:
    held_from = max(1, account.height - reader.trust.genesis.window_blocks)
    path = f"/v1/accounts/{account.id.hex()}/references/{intent.reference.hex()}"
    path += "/entry" if intent.details.created_ms is None else f"?from={held_from}"
    order, record = intent.order(account.id, 0), reader.node.get(path)
    return judge.by_record(reader, order, record, ReceiptDecoder())


def under_former_spellings(
    queries: Queries, account: Account, intents: Sequence[Intent]
) -> dict[bytes, Result]:
    """The results of those that the log has under another spelling, which the chain would pay again."""
    found = logged_otherwise(queries, account, intents)
    own = shown_by_nodes(queries, account, [it for it in intents if it.reference in found])
    own = {name: it for name, it in own.items() if not is_claim(account.id, it)}
    return {name: best_of(name, [*each, own.get(name, each[0])]) for name, each in found.items()}


def logged_otherwise(
    queries: Queries, account: Account, intents: Sequence[Intent]
) -> dict[bytes, list[Result]]:
    """By reference, what the log has under each one's other spellings. A claim there is no outcome."""
    lasting = (it for it in intents if account.has_logged and it.details.created_ms is None)
    former = ((it, name) for it in lasting for name in _others(queries, it))
    judge, found = Judge(queries, account), defaultdict[bytes, list[Result]](list)
    while some := [*islice(former, _A_REQUEST)]:
        logged = _said_to_be_logged(queries, account, [name for _, name in some])
        for intent, name in some:
            if name.hex() in logged:
                with unless_refused("not_found"):
                    ask = partial(_shown, judge, account, replace(intent, references=[name]))
                    if not is_claim(account.id, shown := queries.ask(ask)):
                        found[intent.reference].append(shown)
    return dict(found)


def _others(queries: Queries, intent: Intent) -> Sequence[bytes]:
    # An order that was signed just before version 5 may be in the log.
    return intent.references[1:] if queries.trust.genesis.version < 5 else intent.others_in_log


def under_namesakes(
    queries: Queries, account: Account, intents: Sequence[Intent]
) -> dict[bytes, Result]:
    """The results of those whose texts name a transaction with a member id, as `alder/7` may."""
    named = ((it, name) for it in intents if account.has_logged and (name := namesake(it.text)))
    results = dict[bytes, Result]()
    while some := [*islice(named, _A_REQUEST)]:
        logged = _said_to_be_logged(queries, account, [name for _, name in some])
        for intent, name in (it for it in some if it[1].hex() in logged):
            lasting = replace(intent.details, created_ms=None)
            twin = replace(intent, references=[name], details=lasting)
            shown = shown_by_nodes(queries, account, [twin]).get(name)
            if shown is not None and is_of_transaction(shown, queries.trust.genesis.version):
                # An earlier release may have paid both.
                own = shown_by_nodes(queries, account, [intent]).get(intent.reference, shown)
                both = [shown] if is_claim(account.id, own) else [own, shown]
                results[intent.reference] = best_of(intent.reference, both)
    return results


def claimed_among(
    account: Account, intents: Sequence[Intent], results: Mapping[bytes, Result]
) -> dict[bytes, Intent]:
    """By reference, each whose result is only a claim, as it would be under that transaction's name."""
    return {
        it.reference: replace(it, references=[transaction])
        for it in intents
        if it.reference in results
        and is_claim(account.id, results[it.reference])
        and (transaction := of_transaction(it.text))
    }


def behind_claims(
    queries: Queries, account: Account, claimed: Mapping[bytes, Intent]
) -> dict[bytes, Result]:
    """A claim is rejected whatever becomes of its transaction, so only the latter's outcome is an answer."""
    shown = shown_by_nodes(queries, account, [*claimed.values()]) if claimed else {}
    for it in claimed.values():
        if it.reference not in shown:
            raise NodeError(
                "undecided",
                f"a pacs.008 transaction has taken the reference {it.text}, and may be under way. "
                "Try again. If this answer stays, send that message again",
            )
    return {reference: shown[it.reference] for reference, it in claimed.items()}


def logged_among(queries: Queries, account: Account, names: Sequence[bytes]) -> list[bytes]:
    """Those that any node says the log has."""
    parts = (names[at : at + _A_REQUEST] for at in range(0, len(names), _A_REQUEST))
    logged = set[str]().union(*(_said_to_be_logged(queries, account, it) for it in parts))
    return [it for it in names if it.hex() in logged]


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
    if (floor := account.floor_ms) is None:
        return {}
    old = [
        it for it in intents if it.details.created_ms is not None and it.details.created_ms <= floor
    ]
    problem = "the payment was never made, and its `created` is too old for it to be made now"
    return {**{it.reference: TooOld(problem) for it in old}, **fates(queries, account, old)}


def fates(
    queries: Queries, account: Account, intents: Sequence[Intent], life: range | None = None
) -> dict[bytes, Result]:
    """Each payment's result under version 5. Only this proves that one has none, as of that state.

    With the `life` of a signature, the proof covers only those heights.
    """
    if account.log_since is None:
        return {}
    results = shown_by_nodes(queries, account, intents)

    def is_open(intent: Intent) -> bool:
        if (own := results.get(intent.reference)) is None:
            return account.has_logged or intent.details.created_ms is not None
        # No log shows a dated payment that has settled under another spelling.
        is_dated = intent.details.created_ms is not None
        return is_dated and bool(intent.rare) and not has_taken_effect(own)

    if left := [*filter(is_open, intents)]:
        uses = Uses(_stated(queries, account, left, life))
        results |= results_of(queries, account.id, left, uses)
    return results


def _stated(
    queries: Queries, account: Account, intents: Sequence[Intent], life: range | None
) -> Iterator[Use]:
    names = {(name, it.details.created_ms) for it in intents for name in it.references}
    times = [created for _, created in names if created is not None]
    first, last, newest = account.log_since or 0, account.height, inf
    if life is not None:
        first, last = max(first, life.start), min(last, life.stop - 1)
    elif len(times) == len(names):
        first, newest = _first_height(queries, account, min(times)), max(times)
    for entry in own_entries(queries, account, first, last):
        if entry.height > last:
            return
        if (entry.reference, created := entry.details.created_ms) in names:
            yield use_in(entry)
        if created is not None and created >= newest:
            # The floor has reached all of them by the time that this reference is released.
            last = min(last, entry.height + queries.trust.genesis.window_blocks)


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
