"""Makes each payment take effect once, however often and whenever it is asked for."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from threading import Lock

from . import forks
from .encoding import FORMAT_VERSION
from .errors import NodeError
from .keys import Keys
from .last_payment import LastPayment
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .receivers import needed, require_covered, require_known, warn_if_frozen
from .searching import Intent, Search, check_intents
from .sending import Result, Sending, describe_doubt, mark_earlier, receipts_of
from .transfers import MAX_BULK_PAYMENTS, Claim, Open, Order, Pay
from .used import Caches
from .wallet import Wallet

# How many payments are on their way at a time. A node takes a burst of 8,192.
GROUP_PAYMENTS = 4096

# After these the payment is signed anew, since the height that it was signed at was too old, or its
# bulk held a payment that has had an outcome.
_OUTDATED = ("expired", "pruned", "stale")


class Payer:
    """Threads may share one."""

    def __init__(self, queries: Queries, caches: Caches) -> None:
        self._queries, self._caches = queries, caches
        forks.register(self)

    def renew(self) -> None:
        self._alone = Lock()
        """Held by the one payment that uses `last-payment`. Others share its certificates."""

    def pay(self, wallet: Wallet, intent: Intent, since: int) -> Result:
        with self._run(wallet, [intent], since) as run:
            if wallet.directory and self._alone.acquire(blocking=False):
                try:
                    run.pay_after_last(wallet.directory, intent)
                finally:
                    self._alone.release()
            else:
                run.pay_group([intent], run.account())
            return run.results[intent.references[0]]

    def pay_many(self, wallet: Wallet, intents: Sequence[Intent], since: int) -> list[Result]:
        with self._run(wallet, intents, since) as run:
            if intents:
                run.pay_all(intents)
            return [run.results[intent.references[0]] for intent in intents]

    @contextmanager
    def _run(self, wallet: Wallet, intents: Sequence[Intent], since: int) -> Iterator["_Run"]:
        check_intents(wallet.account, intents)
        forks.renew_if_forked()
        run = _Run(self._queries, self._caches, wallet, since)
        try:
            yield run
        except BaseException as error:
            error.add_note(describe_doubt(len(intents), run.results, run.sent))
            raise


class _Run:
    """One call's payments from one wallet."""

    def __init__(self, queries: Queries, caches: Caches, wallet: Wallet, since: int) -> None:
        self._queries, self._caches = queries, caches
        self._wallet, self._since, self._genesis = wallet, since, queries.trust.genesis
        self._earlier = Search(queries, caches, wallet, since)
        self._attempts = wallet.attempts(self._genesis.hash)
        self.results: dict[bytes, Result] = {}
        self.sent: dict[bytes, int] = {}
        """As in `Sending`, over all attempts."""
        self._known_receivers: set[bytes] = set()

    def account(self, known: Account | None = None) -> Account:
        # An old height is safe to sign at, so the first try does not wait to hear from all nodes.
        account = known or self._queries.ask(lambda reader: reader.account(self._wallet.account))
        if self._since > account.height + 1 or not self._wallet.holds(account.keys):
            return self._queries.account(account.id)
        return account

    def pay_after_last(self, directory: Path, intent: Intent) -> None:
        last, sender = LastPayment.take(directory), self._wallet.account
        read = self._caches.of(sender, directory).entries_read()
        then = last.account_then(self._queries, sender, read) if last else None
        signed_as = self.pay_group([intent], self.account(then))
        result, keys = self.results[intent.references[0]], signed_as.keys
        if not (isinstance(intent.action, Pay | Open) and isinstance(keys, Keys)):
            return
        if isinstance(result, VerifiedReceipt) and result.height > signed_as.height:
            last = LastPayment(FORMAT_VERSION, self._genesis.hash, sender, result.header, keys)
            last.write(directory)

    def pay_all(self, intents: Sequence[Intent]) -> None:
        """Sends none if it foresees a rejection, since that uses up its reference."""
        account = self.account()
        unpaid = self._search(account, intents)
        if needed(account, _payments(unpaid)) > account.balance:
            account = self._queries.account(account.id)
            unpaid = self._search(account, unpaid)
        require_covered(account, _payments(unpaid))
        self._known_receivers = _receivers(unpaid)
        require_known(self._queries, self._known_receivers)
        for at in range(0, len(unpaid), GROUP_PAYMENTS):
            self.pay_group(unpaid[at : at + GROUP_PAYMENTS], self.account())

    def pay_group(self, intents: Sequence[Intent], account: Account) -> Account:
        """Returns the account as it was when the last attempt was signed."""
        unpaid = self._search(account, intents)
        for receiver in _receivers(unpaid) - self._known_receivers:
            warn_if_frozen(self._queries, account, receiver)
        deadline = self._queries.deadline()
        while unpaid:
            sending, held = self._sign(account, unpaid), account.keys
            self._attempts.add((intent.references[0], account.height) for intent in unpaid)
            try:
                try:
                    sending.run(deadline, _OUTDATED)
                finally:
                    self.results |= sending.results
                    self.sent |= sending.sent
                    self._caches.note(account.id, receipts_of(sending.results))
                break
            except NodeError as error:
                account = self._queries.account(account.id, deadline)
                if error.code not in _OUTDATED and account.keys == held:
                    raise
                unpaid = self._search(account, unpaid)
        return account

    def _sign(self, account: Account, intents: Sequence[Intent]) -> Sending:
        # None of these has had an outcome up to the account's height. So an attempt that commits
        # holds its reference past this expiry, whether alone or in a bulk.
        last_valid = account.height + self._genesis.window_blocks
        orders = [intent.order(account.id, last_valid) for intent in intents]
        action = intents[0].action
        has_bulks = self._queries.trust.committee.version >= 3
        if has_bulks and len(orders) > 1 and all(isinstance(o.action, Pay) for o in orders):
            starts = range(0, len(orders), MAX_BULK_PAYMENTS)
            orders = [Order.bulk(orders[at : at + MAX_BULK_PAYMENTS]) for at in starts]
        owner = action.keys if isinstance(action, Claim) else account.keys
        signer = self._wallet.signer_for(owner)
        return Sending(self._queries, [order.sign(signer, self._genesis.hash) for order in orders])

    def _search(self, account: Account, intents: Sequence[Intent]) -> list[Intent]:
        """Takes the results of those whose reference has had an outcome, and returns the others."""
        intents = [intent for intent in intents if intent.references[0] not in self.results]
        self.results |= mark_earlier(self._earlier.results(account, intents), self.sent)
        return [intent for intent in intents if intent.references[0] not in self.results]


def _payments(intents: Sequence[Intent]) -> list[Pay]:
    return [intent.action for intent in intents if isinstance(intent.action, Pay)]


def _receivers(intents: Sequence[Intent]) -> set[bytes]:
    return {payment.receiver for payment in _payments(intents)}
