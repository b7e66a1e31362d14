"""Makes each payment take effect once, however often and whenever it is asked for."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from .encoding import encode
from .errors import (
    KeyFileError,
    NodeError,
    ReceiptsPruned,
    Reused,
    TooFewSignatures,
    UsedUnseen,
)
from .intents import Intent, check_intents, payments_among
from .live import OLDEST_LIVE, live_account
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .receivers import require_covered, require_known, warn_if_frozen
from .replaced import check_never_held, check_new_power
from .results import Conflict, Result, is_settled, receipt_in
from .searching import Search
from .tally import Tally
from .transfers import MAX_BULK_PAYMENTS, Claim, Order, Pay, Rekey, Transfer
from .wallet import Wallet

# How many payments are on their way at a time. A node takes a burst of 8,192.
GROUP_PAYMENTS = 4096
# After these the account is read anew, and what is still open is signed again.
_OUTDATED = ("expired", "pruned", "stale", "too_old")
_PART_USED = "one of the atomic bulk's references has been used"


def pay(queries: Queries, search: Search, wallet: Wallet, intent: Intent) -> Result:
    check_intents(wallet.account, [intent])
    with (tally := Tally(queries, 1)).noting_doubt():
        pay_each(queries, search, wallet, tally, lambda: [intent])
    return tally.results[intent.reference]


def pay_each(
    queries: Queries,
    search: Search,
    wallet: Wallet,
    tally: Tally,
    intents: Callable[[], Sequence[Intent]],
) -> None:
    """Asks for the `intents` once it has read the account, and puts their results into `tally`."""
    with _running(queries, search, wallet, tally) as run:
        account = run.account()
        unpaid = run.sort(account, intents())
        warn_if_frozen(queries, account, {it.receiver for it in payments_among(unpaid)})
        run.pay_group(account, unpaid)


def pay_many(
    queries: Queries, search: Search, wallet: Wallet, intents: Sequence[Intent]
) -> list[Result]:
    check_intents(wallet.account, intents)
    tally = Tally(queries, len(intents))
    with tally.noting_doubt(), _running(queries, search, wallet, tally) as run:
        if intents:
            run.pay_all(intents)
    return [tally.results[intent.reference] for intent in intents]


def pay_together(
    queries: Queries, search: Search, wallet: Wallet, intents: Sequence[Intent]
) -> list[VerifiedReceipt]:
    """As one atomic bulk."""
    check_intents(wallet.account, intents)
    encode(Order.atomic([intent.order(wallet.account, 0) for intent in intents]))
    tally = Tally(queries, len(intents))
    with tally.noting_doubt(), _running(queries, search, wallet, tally) as run:
        account, run.together = run.account(), len(intents)
        try:
            run.pay_group(account, run.sort(account, intents))
        except NodeError as error:
            # A conflict of one member leaves the others with no outcome, and no retry can help.
            for result in tally.results.values():
                if isinstance(result, Conflict):
                    raise result from None
            if not tally.results or error.claim not in ("conflict", "stale"):
                raise
            run.require_all_or_none(intents)
    results = [tally.results[intent.reference] for intent in intents]
    settled = [receipt_in(it) for it in results if is_settled(it)]
    for conflict in (it for it in results if isinstance(it, Conflict)):
        raise conflict
    if 0 < len(settled) < len(results):
        # These are the outcomes of several earlier orders.
        raise Conflict(settled[0])
    return [*map(receipt_in, results)]


@contextmanager
def _running(queries: Queries, search: Search, wallet: Wallet, tally: Tally) -> Iterator["_Run"]:
    with queries.trust.slot(_slots(queries.trust.genesis.window_blocks)) as slot:
        yield _Run(queries, wallet, search, tally, slot)


class _Run:
    """One call's payments from one wallet."""

    def __init__(
        self, queries: Queries, wallet: Wallet, search: Search, tally: Tally, slot: int
    ) -> None:
        self._queries, self._wallet, self._search, self._tally = queries, wallet, search, tally
        self._genesis, self._slot = queries.trust.genesis, slot
        self.results = tally.results
        self.together = 0
        """If not 0, it signs only an atomic bulk of so many members."""

    def account(self) -> Account:
        sender = self._wallet.account
        if self._queries.trust.committee.version >= OLDEST_LIVE:
            # Any height that has the log is safe to sign at, so one node's answer will do.
            account = self._queries.ask(lambda reader: reader.account(sender))
            if account.log_since and self._wallet.holds(account.keys):
                return account
        return live_account(self._queries, sender)

    def sort(self, account: Account, intents: Sequence[Intent]) -> list[Intent]:
        """Takes the results that a search finds, and returns the payments that may be signed."""
        results, unpaid = self._search.sort(account, self._open(intents))
        self._tally.take(results)
        results, unpaid = self._search.refuse_misspelt(account, unpaid)
        self._tally.take(results)
        return unpaid

    def require_all_or_none(self, intents: Sequence[Intent]) -> None:
        """Some members of an atomic bulk have had their outcomes. Nodes may hide the others'."""
        account = self._queries.account(self._wallet.account)
        results, unpaid = self._search.prove(account, self.sort(account, intents))
        self._tally.take(results)
        if unpaid:
            raise NodeError("conflict", _PART_USED)

    def pay_all(self, intents: Sequence[Intent]) -> None:
        """Sends none if it foresees a rejection, since that uses up its reference."""

        def check(due: Sequence[Intent]) -> None:
            require_covered(account, payments := payments_among(due))
            require_known(self._queries, {payment.receiver for payment in payments})

        account = live_account(self._queries, self._wallet.account)
        results, unpaid, lack = self._search.sort_past_pruned(account, intents)
        self._tally.take(results)
        results, unpaid = self._search.refuse_misspelt(account, unpaid)
        self._tally.take(results)
        results, unpaid = self._search.foresee(account, unpaid, check)
        self._tally.take(results)
        for at in range(0, len(unpaid), GROUP_PAYMENTS):
            account = self.account()
            self.pay_group(account, self.sort(account, unpaid[at : at + GROUP_PAYMENTS]))
        if lack is not None:
            self._tally.leave_out(len(intents) - len(self.results))
            rows = [self.results.get(intent.reference) for intent in intents]
            failed = [at for at, it in enumerate(rows) if it is not None and not is_settled(it)]
            raise ReceiptsPruned.of(lack, rows, failed)

    def pay_group(self, account: Account, unpaid: Sequence[Intent]) -> None:
        """Takes what `sort` has returned for that state."""
        try:
            self._sign_and_send(account, unpaid)
        except (NodeError, KeyFileError, TooFewSignatures):
            # A payment may have had its outcome before the account was frozen, or got other keys.
            self._tally.take(self._search.ask_nodes(account, self._open(unpaid))[0])
            if self._open(unpaid):
                raise
        finally:
            self._search.follow_claims(account, unpaid, self.results)

    def _open(self, intents: Sequence[Intent]) -> list[Intent]:
        return [intent for intent in intents if intent.reference not in self.results]

    def _sign_and_send(self, account: Account, unpaid: Sequence[Intent]) -> None:
        deadline = self._queries.deadline()
        while unpaid:
            transfers, held = self._sign(account, unpaid), account.keys
            try:
                self._tally.send(self._search, account, transfers, deadline, _OUTDATED)
                return
            except NodeError as error:
                account = self._queries.account(account.id, deadline)
                # A member's reference is held with another `created`. Outwaiting that pays twice.
                is_redated = isinstance(error, Reused) or (account.dated and error.code == "stale")
                is_used = is_redated or isinstance(error, UsedUnseen)
                if is_used or (error.claim not in _OUTDATED and account.keys == held):
                    raise
                results, unpaid = self._search.ask_nodes(account, self.sort(account, unpaid))
                self._tally.take(results)

    def _sign(self, account: Account, intents: Sequence[Intent]) -> list[Transfer]:
        # Calls with other slots sign other orders, so each can tell whose has settled.
        window = self._genesis.window_blocks
        # It must not outlive the chain's hold on an order that the search has missed.
        latest = self._search.checked_through(account) + window
        last_valid = latest - (latest - self._slot) % _slots(window)
        orders = [intent.order(account.id, last_valid) for intent in intents]
        action = intents[0].action
        if isinstance(action, Rekey) and not self._wallet.knows_as_newer(action.keys, account.keys):
            check_never_held(self._queries, account, action.keys, self._wallet.first_keys)
        check_new_power(self._queries, account, action, is_own=True)
        if self.together:
            if len(orders) < self.together:
                raise NodeError("conflict", _PART_USED)
            orders = [Order.atomic(orders)]
        elif len(orders) > 1 and all(isinstance(o.action, Pay) for o in orders):
            starts = range(0, len(orders), MAX_BULK_PAYMENTS)
            orders = [Order.bulk(orders[at : at + MAX_BULK_PAYMENTS]) for at in starts]
        signer = self._wallet.signer_for(action.keys if isinstance(action, Claim) else account.keys)
        return [order.sign(signer, self._genesis.hash) for order in orders]


def _slots(window: int) -> int:
    return window // 16 + 1
