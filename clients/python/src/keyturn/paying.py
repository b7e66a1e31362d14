"""Makes each payment take effect once, however often and whenever it is asked for."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Self
from uuid import UUID

from .encoding import U64, encode
from .errors import NodeError, require
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .references import known_as
from .sending import Conflict, Result, Sending
from .transfers import Action, Order
from .used import UsedReferences
from .wallet import Wallet

# How many payments are on their way at a time. A node takes a burst of 8,192.
GROUP_PAYMENTS = 4096
PARALLEL_LOOK_UPS = 8

# After these the payment is signed anew, since the height that it was signed at was too old.
_OUTDATED = ("expired", "pruned")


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
        self._genesis = queries.prover.verifier.genesis
        self._used: dict[bytes, UsedReferences] = {}

    def pay(self, wallet: Wallet, intents: Sequence[Intent], since: int) -> list[Result]:
        # A bad argument fails here, before anything is paid, and not as some node's fault.
        encode(since, U64)
        seen: set[bytes] = set()
        for place, intent in enumerate(intents):
            encode(intent.order(wallet.account, 0))
            require(intent.references[0] not in seen, f"payment {place} repeats a reference")
            seen.add(intent.references[0])
        groups = (
            intents[at : at + GROUP_PAYMENTS] for at in range(0, len(intents), GROUP_PAYMENTS)
        )
        return [result for group in groups for result in self._pay_group(wallet, group, since)]

    def look_up(
        self, sender: bytes, references: Sequence[bytes], since: int
    ) -> list[VerifiedReceipt]:
        account = self._queries.ask_newest(lambda reader: reader.account(sender))
        return self._receipts(self._read_statement(account, since).transfers(references))

    def _pay_group(self, wallet: Wallet, intents: Sequence[Intent], since: int) -> list[Result]:
        results: dict[bytes, Result] = {}
        deadline = self._queries.deadline()
        # An old height is safe to sign at, so the first try does not wait to hear from all nodes.
        account = self._queries.ask(lambda reader: reader.account(wallet.account), deadline)
        if since > account.height + 1 or not wallet.holds(account.keys):
            account = self._newest(wallet, deadline)
        used = self._read_statement(account, since)
        deadline = self._queries.deadline()
        while True:
            unpaid = [intent for intent in intents if intent.references[0] not in results]
            results |= self._earlier(used, unpaid)
            # An attempt that commits above this height holds its reference past this expiry.
            last_valid = account.height + self._genesis.window_blocks
            orders = [
                i.order(account.id, last_valid) for i in unpaid if i.references[0] not in results
            ]
            if not orders:
                return [results[intent.references[0]] for intent in intents]
            signer = wallet.signer(account.keys)
            sending = Sending(self._queries, [o.sign(signer, self._genesis.hash) for o in orders])
            try:
                sending.run(deadline, _OUTDATED)
            except NodeError as error:
                signed_with, account = account.keys, self._newest(wallet, deadline)
                if error.code not in _OUTDATED and account.keys == signed_with:
                    raise
                used.cover(since, account)
            results |= sending.results

    def _newest(self, wallet: Wallet, deadline: float) -> Account:
        return self._queries.ask_newest(lambda reader: reader.account(wallet.account), deadline)

    def _read_statement(self, account: Account, since: int) -> UsedReferences:
        require(
            since <= account.height + 1,
            f"since={since} is not a height that the chain has reached: it is at {account.height}",
        )
        used = self._used.setdefault(account.id, UsedReferences(self._queries))
        used.cover(since, account)
        return used

    def _earlier(self, used: UsedReferences, intents: Sequence[Intent]) -> dict[bytes, Result]:
        """The results of those whose reference has had an outcome."""
        found = [(intent, ids) for intent in intents if (ids := used.transfers(intent.references))]
        receipts = iter(self._receipts([transfer for _, ids in found for transfer in ids]))
        results: dict[bytes, Result] = {}
        for intent, ids in found:
            outcomes = [next(receipts) for _ in ids]
            same = [r for r in outcomes if r.order.has_action(intent.action)]
            # If one attempt was rejected and another settled, the money has moved.
            best = max(same, key=lambda receipt: receipt.settled, default=None)
            results[intent.references[0]] = best or Conflict(outcomes[0])
        return results

    def _receipts(self, ids: Sequence[bytes]) -> list[VerifiedReceipt]:
        def fetch(transfer: bytes) -> VerifiedReceipt:
            return self._queries.ask(lambda reader: reader.receipt(transfer))

        with ThreadPoolExecutor(PARALLEL_LOOK_UPS) as pool:
            return list(pool.map(fetch, ids))
