"""Makes each payment take effect once, however often and whenever it is asked for."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from threading import Lock
from typing import Self
from uuid import UUID

from .encoding import FORMAT_VERSION, U64, encode
from .errors import NodeError, require
from .last_payment import LastPayment
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .references import known_as
from .sending import Conflict, Result, Sending
from .transfers import MAX_BULK_PAYMENTS, Action, Claim, Open, Order, Pay
from .used import UsedReferences
from .wallet import Wallet

# How many payments are on their way at a time. A node takes a burst of 8,192.
GROUP_PAYMENTS = 4096
PARALLEL_LOOK_UPS = 8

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
        self._genesis = queries.trust.genesis
        self._used: dict[tuple[bytes, Path | None], UsedReferences] = {}
        self._alone = Lock()
        """Held by the one payment that uses `last-payment`. Others share its certificates."""

    def close(self) -> None:
        for used in self._used.values():
            used.close()

    def pay(self, wallet: Wallet, intents: Sequence[Intent], since: int) -> list[Result]:
        # A bad argument fails here, before anything is paid, and not as some node's fault.
        encode(since, U64)
        seen: set[bytes] = set()
        for place, intent in enumerate(intents):
            encode(intent.order(wallet.account, 0))
            require(intent.references[0] not in seen, f"payment {place} repeats a reference")
            seen.add(intent.references[0])
        if len(intents) == 1 and wallet.directory and self._alone.acquire(blocking=False):
            try:
                return [self._pay_after_last(wallet, wallet.directory, intents[0], since)]
            finally:
                self._alone.release()
        groups = (
            intents[at : at + GROUP_PAYMENTS] for at in range(0, len(intents), GROUP_PAYMENTS)
        )
        return [
            result for group in groups for result in self._pay_group(wallet, group, since, None)[0]
        ]

    def look_up(
        self, sender: bytes, references: Sequence[bytes], since: int
    ) -> list[VerifiedReceipt]:
        (ids,) = self._transfers(self._queries.account(sender), None, since, [references])
        return self._receipts(ids)

    def _pay_after_last(
        self, wallet: Wallet, directory: Path, intent: Intent, since: int
    ) -> Result:
        last = LastPayment.take(directory)
        then = last.account_then(self._queries, wallet.account) if last else None
        (result,), signed_as = self._pay_group(wallet, [intent], since, then)
        keeps_keys = isinstance(intent.action, Pay | Open)
        if keeps_keys and isinstance(result, VerifiedReceipt) and result.height > signed_as.height:
            network, keys = self._genesis.hash, signed_as.keys
            LastPayment(FORMAT_VERSION, network, wallet.account, result.header, keys).write(
                directory
            )
        return result

    def _pay_group(
        self, wallet: Wallet, intents: Sequence[Intent], since: int, known: Account | None
    ) -> tuple[list[Result], Account]:
        """Also returns the account as it was when the last attempt was signed."""
        # An old height is safe to sign at, so the first try does not wait to hear from all nodes.
        account = known or self._queries.ask(lambda reader: reader.account(wallet.account))
        if since > account.height + 1 or not wallet.holds(account.keys):
            account = self._queries.account(wallet.account)
        results = self._earlier(wallet, account, since, intents)
        deadline = self._queries.deadline()
        while unpaid := [intent for intent in intents if intent.references[0] not in results]:
            # None of these has had an outcome up to the account's height. So an attempt that
            # commits holds its reference past this expiry, whether alone or in a bulk.
            last_valid = account.height + self._genesis.window_blocks
            orders = self._in_bulks([intent.order(account.id, last_valid) for intent in unpaid])
            action, held = unpaid[0].action, account.keys
            signer = wallet.signer(action.keys if isinstance(action, Claim) else held)
            sending = Sending(self._queries, [o.sign(signer, self._genesis.hash) for o in orders])
            try:
                sending.run(deadline, _OUTDATED)
            except NodeError as error:
                account = self._queries.account(wallet.account, deadline)
                if error.code not in _OUTDATED and account.keys == held:
                    raise
                results |= self._earlier(wallet, account, since, unpaid)
            results |= sending.results
        return [results[intent.references[0]] for intent in intents], account

    def _in_bulks(self, orders: list[Order]) -> list[Order]:
        has_bulks = self._queries.trust.committee.version >= 3
        if not has_bulks or len(orders) == 1 or not all(isinstance(o.action, Pay) for o in orders):
            return orders
        starts = range(0, len(orders), MAX_BULK_PAYMENTS)
        return [Order.bulk(orders[at : at + MAX_BULK_PAYMENTS]) for at in starts]

    def _earlier(
        self, wallet: Wallet, account: Account, since: int, intents: Sequence[Intent]
    ) -> dict[bytes, Result]:
        """The results of those whose reference has had an outcome."""
        found = self._transfers(account, wallet.directory, since, [i.references for i in intents])
        receipts = iter(self._receipts([transfer for ids in found for transfer in ids]))
        results: dict[bytes, Result] = {}
        for intent, ids in zip(intents, found, strict=True):
            if outcomes := [next(receipts) for _ in ids]:
                same = [r for r in outcomes if r.order.has_action(intent.action)]
                # If one attempt was rejected and another settled, the money has moved.
                best = max(same, key=lambda receipt: receipt.settled, default=None)
                results[intent.references[0]] = best or Conflict(outcomes[0])
        return results

    def _transfers(
        self, account: Account, cache: Path | None, since: int, names: Sequence[Sequence[bytes]]
    ) -> list[list[bytes]]:
        """For each list of references, the ids of the transfers that had any, oldest first."""
        require(
            since <= account.height + 1,
            f"since={since} is not a height that the chain has reached: it is at {account.height}",
        )
        used = self._used.setdefault((account.id, cache), UsedReferences(self._queries, cache))
        found = used.find(account, since, {reference for name in names for reference in name})
        uses = (
            sorted(use for reference in name for use in found.get(reference, ())) for name in names
        )
        return [[transfer for _, transfer in each] for each in uses]

    def _receipts(self, ids: Sequence[bytes]) -> list[VerifiedReceipt]:
        def fetch(transfer: bytes) -> VerifiedReceipt:
            return self._queries.ask(lambda reader: reader.receipt(transfer))

        with ThreadPoolExecutor(PARALLEL_LOOK_UPS) as pool:
            return list(pool.map(fetch, ids))
