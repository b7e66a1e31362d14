"""Sends a signed draft or transfer, and finds out what became of it if it was sent before."""

import time
from collections import defaultdict
from collections.abc import Sequence

from .deadline import Deadline
from .drafting import intents_of, orders_since_drafting, require_keys, undecided
from .drafts import Draft, hash_if_settled
from .errors import NodeError, OrdersPruned, Timeout, Voided, require
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .receivers import require_covered
from .records import Records
from .replaced import check_unreplaced
from .searching import Intent, Search, results_of
from .sending import Conflict, Result, judge, require_no_repeat
from .sent import hash_after
from .sent_store import Found
from .tally import Tally
from .transfers import LONG_WINDOWS, Pay, Transfer
from .wallet import Wallet

# A node gives these for an order that may have its outcome already, or whose turn it has not seen.
_UNSETTLING = ("out_of_turn", "expired", "pruned", "stale", "conflict")


def submit_signed(
    queries: Queries, records: Records, transfer: Transfer, wallet: Wallet | None
) -> list[Result]:
    """Sends a transfer that the caller has signed, unless that could repeat a payment."""
    order, members, window = (
        transfer.order,
        transfer.order.members(),
        queries.trust.genesis.window_blocks,
    )
    references = [member.reference for member in members]
    require(len(set(references)) == len(references), "the bulk repeats a reference")
    search = Search(queries, records, order.sender, wallet.directory if wallet else None)
    tally = Tally(queries, records, order.sender, len(members))
    with tally.noting_doubt(), queries.trust.turn_to_submit(members[0].id.hex()):
        # A payment that the search is too early for must hold its reference until this one expires.
        account = search.newest_account()
        if order.after is None and order.last_valid > account.height + window:
            time.sleep(queries.trust.block_s)
            account = search.newest_account()
            require(order.last_valid <= account.height + window, "the order is dated ahead")
        found, unpaid = search.sort(account, [Intent(m.action, [m.reference]) for m in members])
        for member in members:
            if isinstance(result := found.get(member.reference), Conflict):
                judge(member, result.first, window)
        tally.take(found)
        if unpaid.intents:
            require_no_repeat(members, found, window)
            tally.send([transfer], queries.deadline())
    return [tally.results[reference] for reference in references]


class Submission:
    def __init__(self, queries: Queries, records: Records, draft: Draft, wallet: Wallet | None):
        require(draft.network == queries.trust.genesis.hash, "the draft is for another network")
        self._queries, self._records, self._draft = queries, records, draft
        self._window = queries.trust.genesis.window_blocks
        self._transfers = draft.transfers()
        self._members = [transfer.order.members() for transfer in self._transfers]
        self._intents = intents_of(draft.sender, draft.payments) or [
            Intent(member.action, [member.reference]) for it in self._members for member in it
        ]
        self._search = Search(queries, records, draft.sender, wallet.directory if wallet else None)
        self._tally = Tally(queries, records, draft.sender, len(self._intents))
        self._results = self._tally.results

    def run(self) -> list[Result]:
        if not self._members:
            return []
        first, turn = self._members[0][0], self._queries.trust.turn_to_submit
        # Drafts of one sender and one last valid height may share any member.
        among_drafts = turn(f"{first.sender.hex()}-{first.last_valid}")
        with self._tally.noting_doubt(), among_drafts, turn(first.id.hex()):
            self._run(self._queries.deadline())
        return [self._results[intent.references[0]] for intent in self._intents]

    def _run(self, deadline: Deadline) -> None:
        draft, refusal, count, at_least = self._draft, None, 0, 0
        has_searched = False
        while self._open():
            account = self._search.newest_account(at_least)
            turn = self._turn(account)
            is_overtaken = self._catch_up(account, turn)
            if not has_searched:
                # The first search of a long draft can take longer than the limit.
                has_searched = True
                deadline.restart()
            if not self._open():
                return
            if is_overtaken:
                raise self._voided("another order of the account came before it, or was rejected")
            if account.height >= draft.last_valid:
                raise self._voided(f"it expired at height {draft.last_valid}")
            is_at_odds = turn is None or (draft.claim is None and draft.keys != account.keys)
            if is_at_odds and account.height < draft.unpaid_through:
                # These nodes have not reached the state that it was drafted on.
                at_least = draft.unpaid_through
                continue
            if turn is None:
                raise undecided()
            require_keys(draft, account)
            if refusal and count == len(self._results):
                if draft.after is None or refusal.code not in ("out_of_turn", "pruned"):
                    raise refusal
                # That node has not seen the block of the order before.
                deadline.sleep(self._queries.trust.block_s)
                if deadline.left() <= 0:
                    raise Timeout(f"no node took the draft in time; {refusal}")
            unsent = self._unsent(turn)
            if not self._tally.has_sent:
                due = [it.action for it in self._open() if isinstance(it.action, Pay)]
                require_covered(account, due)
                if draft.new_keys is not None:
                    check_unreplaced(self._queries, draft.new_keys)
            try:
                self._send(unsent, deadline)
                refusal = None
            except NodeError as error:
                refusal, count = error, len(self._results)

    def _unsent(self, turn: int) -> list[Transfer]:
        """The orders that are still to be sent. It raises if one would repeat a payment."""
        unsent, is_long = [], self._draft.after is not None
        for transfer, members in list(zip(self._transfers, self._members, strict=True))[turn:]:
            if is_long or any(member.reference not in self._results for member in members):
                require_no_repeat(members, self._results, self._window)
                unsent.append(transfer)
        return unsent

    def _send(self, transfers: Sequence[Transfer], deadline: Deadline) -> None:
        if self._draft.after is None:
            self._tally.send(transfers, deadline, _UNSETTLING)
            return
        for transfer in transfers:
            self._tally.send([transfer], deadline, _UNSETTLING)
            deadline.restart()
            results = (self._results[member.reference] for member in transfer.order.members())
            if not all(isinstance(it, VerifiedReceipt) and it.settled for it in results):
                return

    def _turn(self, account: Account) -> int | None:
        """The place of the next order. None if the account's hash is not one of a long draft's."""
        if (after := self._draft.after) is None:
            return 0
        row = [transfer.order.after or after for transfer in self._transfers]
        row.append(hash_if_settled(row[-1], self._members[-1]))
        return row.index(account.sent_hash) if account.sent_hash in row else None

    def _catch_up(self, account: Account, turn: int | None) -> bool:
        """Takes the results so far. Returns whether the account's orders are past a long draft."""
        after = self._draft.after
        if after is not None and turn is not None:
            self._take_found(self._settled_before(turn))
            self._search_past(account, has_whole_life=True)
            return False
        receipts = (it for it in self._results.values() if isinstance(it, VerifiedReceipt))
        known = sorted(receipt.sent_order() for receipt in receipts)
        if after is not None and hash_after(after, known) == account.sent_hash:
            return True
        orders, found = orders_since_drafting(self._queries, self._draft, account), defaultdict(set)
        for order in orders or ():
            found[order.reference].add((order.height, order.transfer))
        self._take_found(found)
        self._search_past(account, has_whole_life=orders is not None)
        return orders is not None

    def _search_past(self, account: Account, has_whole_life: bool) -> None:
        """Searches all the sender's orders. If some are pruned, it relies on the signers for those
        before the draft. `has_whole_life` if the orders since the draft are accounted for."""
        draft = self._draft
        if not self._open() or (has_whole_life and not draft.payments):
            return
        try:
            self._tally.take(self._search.sort(account, self._open())[0])
            return
        except OrdersPruned:
            if not draft.proves_unpaid() and draft.since > 0:
                raise
        # `unpaid_through` is not signed, so a search that must be sure covers the orders' whole life.
        life = self._window * (1 if draft.after is None else LONG_WINDOWS)
        first = max(0, min(draft.unpaid_through + 1, draft.last_valid - life))
        if not has_whole_life and first <= account.height:
            record = self._records.since(draft.sender, first)
            self._tally.take(self._search.results_in(record, account, self._open()))

    def _settled_before(self, turn: int) -> Found:
        """All members of a long order are in one block, which the first one's receipt names."""
        found: Found = {}
        for members in self._members[:turn]:
            if any(member.reference not in self._results for member in members):
                height = self._queries.receipt(members[0].id).height
                found |= {member.reference: {(height, member.id)} for member in members}
        return found

    def _open(self) -> list[Intent]:
        return [intent for intent in self._intents if intent.references[0] not in self._results]

    def _take_found(self, found: Found) -> None:
        self._tally.take(results_of(self._queries, self._draft.sender, self._open(), found))

    def _voided(self, cause: str) -> Voided:
        results = [self._results.get(intent.references[0]) for intent in self._intents]
        count = f"{results.count(None)} of its {len(results)} orders have had no outcome"
        return Voided(f"the draft is void: {cause}. {count}; draft them again", results)
