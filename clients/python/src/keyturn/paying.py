"""Makes each payment take effect once, however often and whenever it is asked for."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from threading import Lock
from typing import Self
from uuid import UUID

from . import earlier, forks
from .earlier import Use
from .encoding import FORMAT_VERSION, U64, encode
from .errors import NodeError, require
from .last_payment import LastPayment
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .receivers import require_known, warn_if_frozen
from .references import known_as
from .sending import Conflict, Result, Sending, describe_doubt
from .transfers import MAX_BULK_PAYMENTS, Action, Claim, Open, Order, Pay
from .used import Caches, Found
from .wallet import Wallet

# How many payments are on their way at a time. A node takes a burst of 8,192.
GROUP_PAYMENTS = 4096

# After these the payment is signed anew, since the height that it was signed at was too old, or its
# bulk held a payment that has had an outcome.
_OUTDATED = ("expired", "pruned", "stale")


@dataclass(frozen=True)
class Intent:
    """An order without its last valid height."""

    action: Action
    references: Sequence[bytes]
    """The one to use, and then any under which it may have been made before."""

    @classmethod
    def of(cls, action: Action, name: str | bytes | UUID) -> Self:
        return cls(action, known_as(name))

    def order(self, sender: bytes, last_valid: int) -> Order:
        return Order(sender, self.references[0], last_valid, self.action)


class Payer:
    """Threads may share one."""

    def __init__(self, queries: Queries) -> None:
        self._queries = queries
        self._caches = Caches(queries)
        forks.register(self)

    def renew(self) -> None:
        self._alone = Lock()
        """Held by the one payment that uses `last-payment`. Others share its certificates."""

    def close(self) -> None:
        self._caches.close()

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

    def look_up(
        self, sender: bytes, references: Sequence[bytes], since: int
    ) -> list[VerifiedReceipt]:
        account = self._queries.account(sender)
        _require_reached(since, account)
        found = self._caches.of(sender, None).find(account, since, references, None)
        uses = _uses(found, references)
        receipts = earlier.receipts(self._queries, sender, uses)
        return [receipts[transfer] for _, transfer in uses]

    @contextmanager
    def _run(self, wallet: Wallet, intents: Sequence[Intent], since: int) -> Iterator["_Run"]:
        # A bad argument fails here, before anything is paid, and not as some node's fault.
        encode(since, U64)
        seen: set[bytes] = set()
        for place, intent in enumerate(intents):
            encode(intent.order(wallet.account, 0))
            require(intent.references[0] not in seen, f"payment {place} repeats a reference")
            seen.add(intent.references[0])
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
        result, keeps_keys = (
            self.results[intent.references[0]],
            isinstance(intent.action, Pay | Open),
        )
        if keeps_keys and isinstance(result, VerifiedReceipt) and result.height > signed_as.height:
            last = LastPayment(
                FORMAT_VERSION, self._genesis.hash, sender, result.header, signed_as.keys
            )
            last.write(directory)

    def pay_all(self, intents: Sequence[Intent]) -> None:
        """Sends none if it foresees a rejection, since that uses up its reference."""
        account = self.account()
        unpaid = self._search(account, intents)
        if _total(unpaid, account) > account.balance:
            account = self._queries.account(account.id)
            unpaid = self._search(account, unpaid)
        total = _total(unpaid, account)
        shortfall = f"the {len(unpaid)} payments to be made need {total}, and the balance is"
        require(total <= account.balance, f"{shortfall} {account.balance}")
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
                    self._caches.note(account.id, sending.receipts())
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
        signer = self._wallet.signer(action.keys if isinstance(action, Claim) else account.keys)
        return Sending(self._queries, [order.sign(signer, self._genesis.hash) for order in orders])

    def _search(self, account: Account, intents: Sequence[Intent]) -> list[Intent]:
        """Takes the results of those whose reference has had an outcome, and returns the others."""
        intents = [intent for intent in intents if intent.references[0] not in self.results]
        found = self._find(account, {it for intent in intents for it in intent.references})
        uses = [_uses(found, intent.references) for intent in intents]
        receipts = earlier.receipts(self._queries, account.id, (it for each in uses for it in each))
        for intent, each in zip(intents, uses, strict=True):
            if outcomes := [receipts[transfer] for _, transfer in each]:
                same = [r for r in outcomes if r.order.has_action(intent.action)]
                # If one attempt was rejected and another settled, the money has moved.
                best = max(same, key=lambda receipt: receipt.settled, default=None)
                reference = intent.references[0]
                self.results[reference] = (
                    replace(best, earlier=reference not in self.sent)
                    if best
                    else Conflict(outcomes[0])
                )
        return [intent for intent in intents if intent.references[0] not in self.results]

    def _find(self, account: Account, references: set[bytes]) -> Found:
        """Searches from `since`, or from the wallet's own first attempt if that is earlier."""
        _require_reached(self._since, account)
        cache, since = self._caches.of(account.id, self._wallet.directory), self._since
        found = cache.find(account, since, references, self._attempts)
        # This comes second, because the cache may just have added to the attempts.
        own = self._attempts.earliest(references - found.keys()) if since > 0 else {}
        if (first := min(own.values(), default=since) + 1) >= since:
            return found
        try:
            return cache.find(account, first, references, self._attempts)
        except NodeError as error:
            error.add_note(
                f"This wallet has signed {len(own)} of these references before, so the search starts "
                f"at height {first} whatever `since` says. Name a node that keeps those blocks."
            )
            raise


def _uses(found: Found, references: Sequence[bytes]) -> list[Use]:
    """The transfers that had any of these references, oldest first."""
    return sorted(use for reference in references for use in found.get(reference, ()))


def _receivers(intents: Sequence[Intent]) -> set[bytes]:
    return {intent.action.receiver for intent in intents if isinstance(intent.action, Pay)}


def _total(intents: Sequence[Intent], sender: Account) -> int:
    payments = (intent.action for intent in intents if isinstance(intent.action, Pay))
    return sum(payment.amount for payment in payments if payment.receiver != sender.id)


def _require_reached(since: int, account: Account) -> None:
    require(
        since <= account.height + 1,
        f"since={since} is not a height that the chain has reached: it is at {account.height}",
    )
