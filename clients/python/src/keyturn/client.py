"""The client: pays once, fails over, and returns only what it has verified."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple, Self
from uuid import UUID

import httpx

from .accounts import Statement
from .blocks import Header
from .encoding import U64, Hash, encode
from .errors import require
from .genesis import Genesis
from .keys import Keys
from .nodes import Nodes
from .paying import Intent, Payer
from .proofs import Checkpoint
from .prover import Prover
from .queries import PAGE_ENTRIES, Queries
from .reader import Account, Reader, VerifiedReceipt
from .references import known_as, make_reference
from .sending import Conflict, Result, Sending
from .signer import Signer
from .transfers import Action, Open, Pay, Rekey, Transfer
from .verifier import Verifier
from .wallet import Wallet

Name = str | bytes | UUID


class Payment(NamedTuple):
    receiver: bytes
    amount: int
    reference: Name


class Client:
    """Trusts the genesis and the checkpoint, and nothing that a node says. Threads may share one.

    A call raises `Timeout` after `timeout_s`. A node has `patience_s` to answer before the next is
    tried, by default two seconds and four block times, and more once all have failed.
    """

    def __init__(
        self,
        genesis: Genesis,
        nodes: Sequence[str],
        *,
        checkpoint: Checkpoint | None = None,
        timeout_s: float = 120,
        patience_s: float | None = None,
        transport: httpx.BaseTransport | None = None,
    ) -> None:
        self.genesis = genesis
        self.verifier = Verifier(genesis, checkpoint)
        # With a limit on connections, a node that holds its own open would block the others.
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=20)
        self._http = httpx.Client(transport=transport or httpx.HTTPTransport(limits=limits))
        block_s = genesis.block_ms / 1000
        failover = Nodes(nodes, self._http, patience_s or 2 + 4 * block_s, block_s)
        self._queries = Queries(failover, Prover(self.verifier), timeout_s)
        self._payer = Payer(self._queries)

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def tip(self) -> Header:
        """The newest header that any node proves."""
        return self._queries.ask_newest(Reader.tip)

    def header(self, height: int) -> Header:
        encode(height, U64)
        require(height > 0, "height 0 has no header")
        return self._queries.ask(lambda reader: reader.header(height))

    def account(self, account: bytes, *, stale: bool = False) -> Account:
        """The newest state that any node proves. `stale` also takes it from a halted node."""
        encode(account, Hash)
        return self._queries.ask_newest(lambda reader: reader.account(account, stale))

    def receipt(self, transfer_id: bytes) -> VerifiedReceipt:
        encode(transfer_id, Hash)
        return self._queries.ask(lambda reader: reader.receipt(transfer_id))

    def look_up(self, sender: bytes, reference: Name, *, since: int = 0) -> list[VerifiedReceipt]:
        """Every outcome that the sender's reference has had, oldest first."""
        encode(sender, Hash), encode(since, U64)
        return self._payer.look_up(sender, known_as(reference), since)

    def statement(
        self,
        account: bytes,
        first: int = 0,
        last: int | None = None,
        *,
        page_entries: int = PAGE_ENTRIES,
    ) -> Statement:
        """Every entry at the heights `first` to `last`, by default the tip. Each page has the timeout."""
        encode(account, Hash)
        end = self.account(account).height if last is None else last
        require(0 <= first <= end, f"there are no heights from {first} to {end}")
        pages = list(self._queries.pages(account, first, end, page_entries))
        entries = tuple(entry for page in pages for entry in page.entries)
        return Statement(first, end, pages[0].opening_balance, pages[-1].closing_balance, entries)

    def pay(
        self, wallet: Wallet, receiver: bytes, amount: int, reference: Name, *, since: int = 0
    ) -> VerifiedReceipt:
        """Pays once for each reference, however often and whenever it is called.

        It first searches the sender's statement from the height `since` on, which must not be
        after the first attempt. A rejection is a receipt too, so read `settled`.
        """
        return self._once(wallet, Pay(receiver, amount), reference, since)

    def pay_many(
        self, wallet: Wallet, payments: Iterable[Payment], *, since: int = 0
    ) -> list[VerifiedReceipt | Conflict]:
        """Makes each payment as `pay` does, thousands at a time, and returns a result for each.

        They may commit in any order. After an error, call it again with the same payments.
        """
        intents = [Intent.of(Pay(to, amount), reference) for to, amount, reference in payments]
        return self._payer.pay(wallet, intents, since)

    def open(
        self, wallet: Wallet, keys: Keys, amount: int, reference: Name, *, since: int = 0
    ) -> VerifiedReceipt:
        """Opens and funds the account `keys.account_id`. It is as safe to repeat as `pay`."""
        wallet.keep_opened(keys)
        return self._once(wallet, Open(keys, amount), reference, since)

    def rekey(
        self, wallet: Wallet, signer: Signer, reference: Name, *, since: int = 0
    ) -> VerifiedReceipt:
        """Adds the keys of `signer` to the wallet, on disk too, and then gives them to the account."""
        action = Rekey.to(signer, self.genesis.hash, wallet.account, make_reference(reference))
        wallet.add(signer)
        return self._once(wallet, action, reference, since)

    def submit(self, transfer: Transfer) -> VerifiedReceipt:
        """Sends the same bytes to one node after another, until one proves their outcome."""
        sending = Sending(self._queries, [transfer])
        sending.run(self._queries.deadline())
        return _receipt(sending.results[transfer.order.reference])

    def _once(self, wallet: Wallet, action: Action, reference: Name, since: int) -> VerifiedReceipt:
        return _receipt(self._payer.pay(wallet, [Intent.of(action, reference)], since)[0])


def _receipt(result: Result) -> VerifiedReceipt:
    if isinstance(result, Conflict):
        raise result
    return result
