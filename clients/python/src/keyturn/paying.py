"""Makes each payment take effect once, however often and whenever it is asked for."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from threading import Lock

from . import forks
from .columns import end_of_early_orders
from .encoding import FORMAT_VERSION
from .errors import NodeError, OrdersPruned, ReceiptsPruned
from .keys import Keys
from .last_payment import LastPayment
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .receivers import require_covered, require_known, warn_if_frozen
from .records import Records
from .searching import Intent, NewReference, Search, Unpaid, check_intents, require_awake
from .sending import Result
from .tally import Tally
from .transfers import MAX_BULK_PAYMENTS, Claim, Open, Order, Pay, Transfer
from .wallet import Wallet

# How many payments are on their way at a time. A node takes a burst of 8,192.
GROUP_PAYMENTS = 4096

# After these the payment is signed anew, since the height that it was signed at was too old, or its
# bulk held a payment that has had an outcome.
_OUTDATED = ("expired", "pruned", "stale")


class Payer:
    """Threads may share one."""

    def __init__(self, queries: Queries, records: Records) -> None:
        self._queries, self._records = queries, records
        forks.register(self)

    def renew(self) -> None:
        self._alone = Lock()
        """Held by the one payment that uses `last-payment`. Others share its certificates."""

    def pay(self, wallet: Wallet, intent: Intent, new: NewReference | None) -> Result:
        with self._run(wallet, [intent], new) as run:
            if wallet.directory and new is None and self._alone.acquire(blocking=False):
                try:
                    run.pay_after_last(wallet.directory, intent)
                finally:
                    self._alone.release()
            else:
                run.pay_group([intent], run.account())
            return run.results[intent.references[0]]

    def pay_many(self, wallet: Wallet, intents: Sequence[Intent]) -> list[Result]:
        with self._run(wallet, intents, None) as run:
            if intents:
                run.pay_all(intents)
            return [run.results[intent.references[0]] for intent in intents]

    @contextmanager
    def _run(
        self, wallet: Wallet, intents: Sequence[Intent], new: NewReference | None
    ) -> Iterator["_Run"]:
        check_intents(wallet.account, intents)
        forks.renew_if_forked()
        search = Search(self._queries, self._records, wallet.account, wallet.directory, new)
        tally = Tally(self._queries, self._records, wallet.account, len(intents))
        trust = self._queries.trust
        with tally.noting_doubt(), trust.slot(_slots(trust.genesis.window_blocks)) as slot:
            yield _Run(self._queries, wallet, search, tally, slot)


class _Run:
    """One call's payments from one wallet."""

    def __init__(
        self, queries: Queries, wallet: Wallet, search: Search, tally: Tally, slot: int
    ) -> None:
        self._slot = slot
        self._queries, self._wallet, self._search, self._tally = queries, wallet, search, tally
        self._genesis = queries.trust.genesis
        self._attempts = wallet.attempts(self._genesis.hash)
        self.results = tally.results
        self._known_receivers: set[bytes] = set()

    def account(self, known: Account | None = None) -> Account:
        trust = self._queries.trust
        if (known.height if known else trust.height) < end_of_early_orders(trust):
            return self._search.newest_account()
        # Any later height is safe to sign at, so the first try does not wait to hear from all nodes.
        account = known or self._queries.ask(lambda reader: reader.account(self._wallet.account))
        return account if self._wallet.holds(account.keys) else self._queries.account(account.id)

    def pay_after_last(self, directory: Path, intent: Intent) -> None:
        last, sender = LastPayment.take(directory), self._wallet.account
        read = self._search.record.entries_read()
        if self._search.record.lacks_sent_hash():
            last = None
        then = last.account_then(self._queries, sender, read) if last else None
        try:
            signed_as = self.pay_group([intent], self.account(then))
        except OrdersPruned:
            if then is None:
                raise
            # Only the present state has the hash that the wallet's own receipts lead to.
            signed_as = self.pay_group([intent], self.account())
        result, keys = self.results[intent.references[0]], signed_as.keys
        if not (isinstance(intent.action, Pay | Open) and isinstance(keys, Keys)):
            return
        if isinstance(result, VerifiedReceipt) and result.height > signed_as.height:
            last = LastPayment(FORMAT_VERSION, self._genesis.hash, sender, result.header, keys)
            last.write(directory)

    def pay_all(self, intents: Sequence[Intent]) -> None:
        """Sends none if it foresees a rejection, since that uses up its reference."""
        account = self._search.newest_account()
        results, (_, unpaid), lack = self._search.sort_past_pruned(account, intents)
        self._tally.take(results)
        unpaid = self._awake(Unpaid(account, unpaid)).intents
        require_covered(account, _payments(unpaid))
        self._known_receivers = _receivers(unpaid)
        require_known(self._queries, self._known_receivers)
        for at in range(0, len(unpaid), GROUP_PAYMENTS):
            self.pay_group(unpaid[at : at + GROUP_PAYMENTS], self.account())
        if lack is not None:
            self._tally.leave_out(len(intents) - len(self.results))
            rows = [self.results.get(intent.references[0]) for intent in intents]
            failed = [at for at, it in enumerate(rows) if it is not None and not _is_settled(it)]
            raise ReceiptsPruned.of(lack, rows, failed)

    def pay_group(self, intents: Sequence[Intent], account: Account) -> Account:
        """Returns the account as it was when the last attempt was signed."""
        unpaid = self._unpaid(account, intents)
        for receiver in _receivers(unpaid.intents) - self._known_receivers:
            warn_if_frozen(self._queries, account, receiver)
        deadline = self._queries.deadline()
        while unpaid.intents:
            transfers, held = self._sign(unpaid), unpaid.account.keys
            try:
                self._tally.send(transfers, deadline, _OUTDATED)
                break
            except NodeError as error:
                account = self._queries.account(account.id, deadline)
                if error.code not in _OUTDATED and account.keys == held:
                    raise
                unpaid = self._unpaid(account, unpaid.intents)
        return unpaid.account

    def _sign(self, unpaid: Unpaid) -> list[Transfer]:
        (account, intents), window = unpaid, self._genesis.window_blocks
        # None of these has had an outcome up to the account's height. So an attempt that commits
        # holds its reference past this expiry, whether alone or in a bulk. Calls with other slots
        # sign other orders, so each can tell whose has settled.
        latest = account.height + window
        last_valid = latest - (latest - self._slot) % _slots(window)
        orders = [intent.order(account.id, last_valid) for intent in intents]
        action = intents[0].action
        has_bulks = self._queries.trust.committee.version >= 3
        if has_bulks and len(orders) > 1 and all(isinstance(o.action, Pay) for o in orders):
            starts = range(0, len(orders), MAX_BULK_PAYMENTS)
            orders = [Order.bulk(orders[at : at + MAX_BULK_PAYMENTS]) for at in starts]
        owner = action.keys if isinstance(action, Claim) else account.keys
        signer = self._wallet.signer_for(owner)
        self._attempts.add((intent.references[0], account.height) for intent in intents)
        return [order.sign(signer, self._genesis.hash) for order in orders]

    def _unpaid(self, account: Account, intents: Sequence[Intent]) -> Unpaid:
        """Takes the results of those whose reference has had an outcome, and returns the others."""
        return self._awake(self._sort(account, intents))

    def _awake(self, unpaid: Unpaid) -> Unpaid:
        """Raises if one of them has a signature that lies dormant."""
        account = unpaid.account
        if (signed_at := unpaid.last_attempt(self._attempts)) > account.height:
            # Another thread or process may have signed at a newer height.
            unpaid = self._sort(self._queries.account(account.id), unpaid.intents)
            if unpaid.intents:
                require_awake(signed_at, unpaid.account.height)
        return unpaid

    def _sort(self, account: Account, intents: Sequence[Intent]) -> Unpaid:
        intents = [intent for intent in intents if intent.references[0] not in self.results]
        results, unpaid = self._search.sort(account, intents)
        self._tally.take(results)
        return unpaid


def _is_settled(result: Result) -> bool:
    return isinstance(result, VerifiedReceipt) and result.settled


def _slots(window: int) -> int:
    return window // 16 + 1


def _payments(intents: Sequence[Intent]) -> list[Pay]:
    return [intent.action for intent in intents if isinstance(intent.action, Pay)]


def _receivers(intents: Sequence[Intent]) -> set[bytes]:
    return {payment.receiver for payment in _payments(intents)}
