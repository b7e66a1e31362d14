"""The client: pays once, fails over, and returns only what it has verified."""

import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Self, TypeVar

import httpx

from .accounts import Role, Statement
from .blocks import Header
from .encoding import U64, Hash, encode
from .errors import KeyturnError, NodeError, require
from .genesis import Genesis
from .keys import Keys
from .nodes import Nodes, refusal
from .proofs import Checkpoint
from .reader import Account, Reader, VerifiedReceipt
from .signer import Signer
from .transfers import Action, Open, Order, Pay, Rekey, Transfer, make_reference
from .verifier import Verifier
from .wallet import Wallet

T = TypeVar("T")

PAGE_ENTRIES = 1000


class Conflict(KeyturnError):
    """Another payment, `first`, has the reference, and this one was not made."""

    def __init__(self, first: VerifiedReceipt) -> None:
        super().__init__(f"another payment used the reference at height {first.height}")
        self.first = first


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
        self._timeout_s = timeout_s
        self._http = httpx.Client(transport=transport or httpx.HTTPTransport())
        self._nodes = Nodes(nodes, self._http, patience_s or 2 + 4 * genesis.block_ms / 1000)

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def tip(self) -> Header:
        """One node's newest header, which is never below one that this client has seen."""
        return self._ask(Reader.tip)

    def header(self, height: int) -> Header:
        require(height > 0, "height 0 has no header")
        return self._ask(lambda reader: reader.header(height))

    def account(self, account: bytes) -> Account:
        encode(account, Hash)
        return self._ask(lambda reader: reader.account(account))

    def receipt(self, transfer_id: bytes) -> VerifiedReceipt:
        encode(transfer_id, Hash)
        return self._ask(lambda reader: reader.receipt(transfer_id))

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
        end = self.tip().height if last is None else last
        require(0 <= first <= end, f"there are no heights from {first} to {end}")
        pages: list[Statement] = []

        def next_page(reader: Reader) -> Statement:
            start = pages[-1].through + 1 if pages else first
            return reader.statement_page(account, start, end, page_entries)

        while not pages or pages[-1].through < end:
            pages.append(self._ask(next_page))
        entries = tuple(entry for page in pages for entry in page.entries)
        return Statement(first, end, pages[0].opening_balance, pages[-1].closing_balance, entries)

    def pay(
        self,
        wallet: Wallet,
        receiver: bytes,
        amount: int,
        reference: str | bytes,
        *,
        since: int = 0,
    ) -> VerifiedReceipt:
        """Pays once for each reference, however often and whenever it is called.

        It first searches the sender's statement from the height `since` on, which must not be
        after the first attempt. A rejection is a receipt too, so read `settled`.
        """
        return self._once(wallet, Pay(receiver, amount), make_reference(reference), since)

    def open(
        self, wallet: Wallet, keys: Keys, amount: int, reference: str | bytes, *, since: int = 0
    ) -> VerifiedReceipt:
        """Opens and funds the account `keys.account_id`. It is as safe to repeat as `pay`."""
        return self._once(wallet, Open(keys, amount), make_reference(reference), since)

    def rekey(
        self, wallet: Wallet, signer: Signer, reference: str | bytes, *, since: int = 0
    ) -> VerifiedReceipt:
        """Gives the account the keys of `signer`. Store those first: the old ones stop working."""
        reference = make_reference(reference)
        action = Rekey.to(signer, self.genesis.hash, wallet.account, reference)
        return self._once(wallet, action, reference, since)

    def submit(self, transfer: Transfer) -> VerifiedReceipt:
        """Sends the same bytes to one node after another, until one proves their outcome."""
        return self._submit(transfer, None)

    def _once(
        self, wallet: Wallet, action: Action, reference: bytes, since: int
    ) -> VerifiedReceipt:
        order = Order(wallet.account, reference, 0, action)
        # A bad argument fails here, and not as some node's fault.
        encode(order), encode(since, U64)
        deadline = time.monotonic() + self._timeout_s
        while True:
            account = self._ask(lambda reader: reader.account(wallet.account), deadline)
            if since <= account.height:
                earlier = self._find(order, since, account.height)
                if earlier is not None:
                    return earlier
                since = account.height + 1
            # An attempt that commits above this height holds the reference past this expiry.
            order = replace(order, last_valid=account.height + self.genesis.window_blocks)
            try:
                return self._submit(
                    order.sign(wallet.signer(account.keys), self.genesis.hash), deadline
                )
            except NodeError as error:
                if error.code != "expired":
                    raise

    def _find(self, order: Order, first: int, last: int) -> VerifiedReceipt | None:
        """The receipt of an earlier attempt at this payment."""
        receipts = [
            self.receipt(entry.transfer)
            for entry in self.statement(order.sender, first, last).entries
            if entry.reference == order.reference and entry.role is not Role.RECEIVER
        ]
        for receipt in receipts:
            if order.is_same_payment(receipt.order):
                return receipt
        if receipts:
            raise Conflict(receipts[0])
        return None

    def _submit(self, transfer: Transfer, deadline: float | None) -> VerifiedReceipt:
        order, body = transfer.order, {"transfer": encode(transfer).hex()}

        def send(reader: Reader) -> VerifiedReceipt:
            answer = reader.node.request("POST", "/v1/transfers", body)
            if "error" in answer and answer.get("first") is None:
                raise refusal(answer)
            receipt = reader.verify_receipt(answer.get("first") or answer)
            if order.is_same_payment(receipt.order):
                return receipt
            other = receipt.order
            is_rival = other.sender == order.sender and other.reference == order.reference
            require(is_rival, "the receipt is of another transfer")
            if 0 <= order.last_valid - receipt.height <= self.genesis.window_blocks:
                raise Conflict(receipt)
            # That payment holds the reference for only some of the heights at which ours is valid.
            raise NodeError("conflict", f"the reference was used at height {receipt.height}")

        return self._ask(send, deadline)

    def _ask(self, question: Callable[[Reader], T], deadline: float | None = None) -> T:
        deadline = deadline or time.monotonic() + self._timeout_s
        return self._nodes.ask(lambda node: question(Reader(self.verifier, node)), deadline)
