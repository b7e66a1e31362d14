"""Sends a signed draft or transfer, and finds out what became of it if it was sent before."""

import time
from collections.abc import Sequence

from .columns import with_columns
from .deadline import Deadline
from .drafting import require_keys
from .drafts import Draft
from .earlier import results_of
from .errors import KeyFileError, NodeError, OrdersPruned, Voided, require
from .intents import Intent, payments_among
from .live import live_account
from .looking_up import own_entries, use_in
from .past import Uses
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .receivers import require_covered
from .replaced import check_new_power
from .results import Conflict, Judge, Result
from .searching import Search
from .sending import life_of_check, require_no_repeat
from .tally import Tally
from .transfers import Order, Transfer, first_valid

# A node gives these for an order that may have its outcome already.
_UNSETTLING = ("expired", "pruned", "stale", "conflict")


def submit_signed(queries: Queries, search: Search, transfer: Transfer) -> list[Result]:
    """Sends a transfer that the caller has signed, unless that could repeat a payment."""
    order, members = transfer.order, transfer.order.members()
    references, window = [it.reference for it in members], queries.trust.genesis.window_blocks
    require(len(set(references)) == len(references), "the bulk repeats a reference")
    tally = Tally(queries, len(members))
    with tally.noting_doubt(), queries.trust.turn_to_submit(members[0].id.hex()):
        # A payment that the search is too early for must hold its reference until this one expires.
        account = live_account(queries, order.sender)
        if order.after is None and not order.long and order.last_valid > account.height + window:
            time.sleep(queries.trust.block_s)
            account = queries.account(order.sender)
            require(order.last_valid <= account.height + window, "the order is dated ahead")
        found, unpaid = search.sort(account, [*map(Intent.behind, members)])
        for member in members:
            match found.get(member.reference):
                case Conflict(first=VerifiedReceipt() as first):
                    Judge(queries, account).by_receipt(member, first)
        tally.take(found)
        if unpaid:
            require_no_repeat(members, found, account, window)
            try:
                check_new_power(queries, account, order.action)
                tally.send(search, account, [transfer], queries.deadline())
            except (NodeError, KeyFileError) as error:
                # Its outcome may have come before it expired, or before its keys were replaced.
                account = queries.account(order.sender)
                found, unpaid = search.sort(account, unpaid)
                if is_expired := account.height >= order.last_valid:
                    shown, unpaid = search.prove(account, unpaid, _life_of(members[0], window))
                else:
                    shown, unpaid = search.ask_nodes(account, unpaid)
                tally.take(found | shown)
                if len(tally.results) < len(members):
                    if is_expired:
                        problem = f"it had no outcome through its last height, {order.last_valid}"
                        raise NodeError("expired", problem) from error
                    raise
    return [tally.results[reference] for reference in references]


def _life_of(order: Order, window: int) -> range:
    return range(first_valid(order.id, window), order.last_valid + 1)


class Submission:
    def __init__(self, queries: Queries, search: Search, draft: Draft):
        require(draft.network == queries.trust.genesis.hash, "the draft is for another network")
        self._queries, self._search, self._draft = queries, search, draft
        self._window = queries.trust.genesis.window_blocks
        self._transfers = draft.transfers()
        self._members = [transfer.order.members() for transfer in self._transfers]
        self._intents = draft.intents or [*map(Intent.behind, draft.orders)]
        self._tally = Tally(queries, len(self._intents))
        self._results = self._tally.results

    def run(self) -> list[Result]:
        if not self._members:
            return []
        first, turn = self._members[0][0], self._queries.trust.turn_to_submit
        # Drafts of one sender and one last valid height may share any member.
        among_drafts = turn(f"{first.sender.hex()}-{first.last_valid}")
        with self._tally.noting_doubt(), among_drafts, turn(first.id.hex()):
            self._run(self._queries.deadline())
        return [self._results[intent.reference] for intent in self._intents]

    def _run(self, deadline: Deadline) -> None:
        draft, refusal, count, at_least = self._draft, None, 0, 0
        while self._open():
            began = time.monotonic()
            account = live_account(self._queries, draft.sender, at_least=at_least)
            is_at_odds = draft.claim is None and draft.keys != account.keys
            self._search_past(account)
            end = self._end(account)
            if end or is_at_odds or refusal or draft.new_keys:
                self._tally.take(self._search.ask_nodes(account, self._open())[0])
            # The first search of a long draft can take longer than the limit.
            deadline.restart_once_for("search")
            if end and draft.after is None:
                life = _life_of(self._members[0][0], self._window)
                self._tally.take(self._search.prove(account, self._open(), life)[0])
            if not self._open():
                return
            if end:
                raise self._voided(end)
            if is_at_odds and account.height < draft.unpaid_through:
                # These nodes have not reached the state that it was drafted on.
                at_least = draft.unpaid_through
                continue
            require_keys(draft, account)
            if refusal and count == len(self._results):
                raise refusal
            if not self._tally.has_sent:
                self._foresee(account)
            unsent = self._unsent(account)
            life_s = life_of_check(self._queries, account, unsent)
            if time.monotonic() - began > life_s / 2:
                # A rival may have been paid, and let go by the chain, during the check itself.
                if deadline.left() <= 0:
                    raise NodeError("timeout", "each check of its references took too long")
                continue
            check_ends = time.monotonic() + life_s
            try:
                self._tally.send(self._search, account, unsent, deadline, _UNSETTLING)
                refusal = None
            except NodeError as error:
                # The next round checks the references anew, and sends them on.
                is_outdated = time.monotonic() >= check_ends
                refusal, count = None if is_outdated else error, len(self._results)

    def _foresee(self, account: Account) -> None:
        def check(due: Sequence[Intent]) -> None:
            # The holds that terms accept can fund their payments.
            if not any(line.act for line in self._draft.payments):
                require_covered(account, payments_among(due))

        self._tally.take(self._search.foresee(account, self._open(), check)[0])
        for intent in self._open():
            check_new_power(self._queries, account, intent.action)

    def _unsent(self, account: Account) -> list[Transfer]:
        """The orders that are still to be sent. It raises if one would repeat a payment."""
        unsent = []
        for transfer, members in zip(self._transfers, self._members, strict=True):
            if any(member.reference not in self._results for member in members):
                require_no_repeat(members, self._results, account, self._window)
                unsent.append(transfer)
        return unsent

    def _end(self, account: Account) -> str | None:
        """Why the rest can never take effect, if that is so."""
        if self._draft.after is not None:
            return "it was drafted before protocol version 5"
        is_expired = account.height >= self._draft.last_valid
        return f"it expired at height {self._draft.last_valid}" if is_expired else None

    def _search_past(self, account: Account) -> None:
        """Searches the sender's orders. If some are pruned, it relies on the signers for those
        before the draft."""
        draft = self._draft
        if not self._open() or (draft.long and not draft.payments):
            return
        try:
            self._tally.take(self._search.sort(account, self._open())[0])
        except OrdersPruned:
            if draft.cancels or draft.since > 0:
                raise
            if not draft.long:
                # `unpaid_through` is not signed, so the search covers the orders' whole life too.
                first = min(draft.unpaid_through + 1, self._first_valid())
                self._take(Uses(map(use_in, own_entries(self._queries, account, first))))

    def _first_valid(self) -> int:
        return first_valid(self._members[0][0].id, self._window)

    def _open(self) -> list[Intent]:
        return [intent for intent in self._intents if intent.reference not in self._results]

    def _take(self, uses: Uses) -> None:
        intents = with_columns(self._queries.trust.genesis, uses, self._open())
        self._tally.take(results_of(self._queries, self._draft.sender, intents, uses))

    def _voided(self, cause: str) -> Voided:
        results = [self._results.get(intent.reference) for intent in self._intents]
        count = f"{results.count(None)} of its {len(results)} orders have had no outcome"
        return Voided(f"the draft is void: {cause}. {count}; draft them again", results)
