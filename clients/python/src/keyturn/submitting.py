"""Sends a signed draft, and finds out what became of it if it was sent before."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

from .deadline import Deadline
from .drafting import require_keys
from .drafts import Draft, hash_if_settled
from .errors import NodeError, Timeout, Voided, require
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .searching import Intent, Search, results_of
from .sending import Result, Sending, describe_doubt, mark_earlier, receipts_of
from .sent import SentOrder, hash_after
from .transfers import LONG_WINDOWS, Transfer
from .used import Caches, Found
from .wallet import Wallet

# A node gives these for an order that may have its outcome already, or whose turn it has not seen.
_UNSETTLING = ("out_of_turn", "expired", "pruned", "stale", "conflict")


class Submission:
    def __init__(self, queries: Queries, caches: Caches, draft: Draft, wallet: Wallet | None):
        genesis = queries.trust.genesis
        require(draft.network == genesis.hash, "the draft is for another network")
        self._queries, self._caches, self._draft = queries, caches, draft
        self._transfers = draft.transfers()
        self._members = [transfer.order.members() for transfer in self._transfers]
        self._intents = [Intent(m.action, [m.reference]) for it in self._members for m in it]
        # `unpaid_through` is not signed, so a search that must be sure covers the orders' whole life.
        life = genesis.window_blocks * (1 if draft.after is None else LONG_WINDOWS)
        since = max(0, min(draft.unpaid_through + 1, draft.last_valid - life))
        self._search = Search(queries, caches, wallet, since, is_to_be_signed=False)
        caches.of(draft.sender, wallet.directory if wallet else None)
        self._results: dict[bytes, Result] = {}
        self._sent: dict[bytes, int] = {}

    def run(self) -> list[Result]:
        try:
            self._run(self._queries.deadline())
        except BaseException as error:
            if not isinstance(error, Voided):
                error.add_note(describe_doubt(len(self._intents), self._results, self._sent))
            raise
        finally:
            if self._sent:
                self._caches.note(self._draft.sender, receipts_of(self._results))
        return [self._results[intent.references[0]] for intent in self._intents]

    def _run(self, deadline: Deadline) -> None:
        draft, refusal, count = self._draft, None, 0
        while len(self._results) < len(self._intents):
            account = self._queries.account(draft.sender)
            turn = self._catch_up(account)
            if len(self._results) == len(self._intents):
                return
            if turn is None:
                raise self._voided("another order of the account came before it, or was rejected")
            if account.height >= draft.last_valid:
                raise self._voided(f"it expired at height {draft.last_valid}")
            require_keys(draft, account)
            if refusal and count == len(self._results):
                if refusal.code != "out_of_turn":
                    raise refusal
                # That node has not seen the block of the order before.
                deadline.sleep(self._queries.trust.block_s)
                if deadline.left() <= 0:
                    raise Timeout(f"no node took the draft in time; {refusal}")
            try:
                self._send_from(turn, deadline)
                refusal = None
            except NodeError as error:
                refusal, count = error, len(self._results)

    def _send_from(self, turn: int, deadline: Deadline) -> None:
        pairs = list(zip(self._transfers, self._members, strict=True))[turn:]
        if self._draft.after is None:
            unpaid = [
                t for t, members in pairs if any(m.reference not in self._results for m in members)
            ]
            self._send(unpaid, deadline)
            return
        for transfer, members in pairs:
            self._send([transfer], deadline)
            deadline.restart()
            results = (self._results[member.reference] for member in members)
            if not all(isinstance(it, VerifiedReceipt) and it.settled for it in results):
                return

    def _send(self, transfers: Sequence[Transfer], deadline: Deadline) -> None:
        sending = Sending(self._queries, transfers)
        try:
            sending.run(deadline, _UNSETTLING)
        finally:
            self._results = sending.results | self._results
            self._sent |= sending.sent

    def _catch_up(self, account: Account) -> int | None:
        """Takes the results so far. Returns the place of the next order, or None if all are void."""
        after, proved = self._draft.after, account.sent_hash
        if after is None:
            self._take(self._search.results(account, self._open()))
            return 0
        row = [transfer.order.after or after for transfer in self._transfers]
        row.append(hash_if_settled(row[-1], self._members[-1]))
        if proved in row:
            self._take_found(self._settled_before(row.index(proved)))
            return row.index(proved)
        known = (
            it.sent_order() for it in self._results.values() if isinstance(it, VerifiedReceipt)
        )
        if hash_after(after, sorted(known)) != proved:
            orders, found = self._orders_since_drafting(account), defaultdict(set)
            if hash_after(after, orders) == proved:
                for order in orders:
                    found[order.reference].add((order.height, order.transfer))
                self._take_found(found)
            else:
                self._take(self._search.results(account, self._open()))
        return None

    def _settled_before(self, turn: int) -> Found:
        """All members of a long order are in one block, which the first one's receipt names."""
        found: Found = {}
        for members in self._members[:turn]:
            if any(member.reference not in self._results for member in members):
                height = self._queries.receipt(members[0].id).height
                found |= {member.reference: {(height, member.id)} for member in members}
        return found

    def _orders_since_drafting(self, account: Account) -> list[SentOrder]:
        """They count only if they lead from the draft's hash to the proved one."""
        first, last = self._draft.unpaid_through + 1, account.sent.height if account.sent else 0
        with suppress(NodeError):
            pages = self._queries.pages(account.id, first, last)
            return [order for page in pages for order in page.own_orders()]
        return []

    def _open(self) -> list[Intent]:
        return [intent for intent in self._intents if intent.references[0] not in self._results]

    def _take_found(self, found: Found) -> None:
        self._take(results_of(self._queries, self._draft.sender, self._open(), found))

    def _take(self, results: dict[bytes, Result]) -> None:
        self._results |= mark_earlier(results, self._sent)

    def _voided(self, cause: str) -> Voided:
        results = [self._results.get(intent.references[0]) for intent in self._intents]
        count = f"{results.count(None)} of its {len(results)} orders have had no outcome"
        return Voided(f"the draft is void: {cause}. {count}; draft them again", results)
