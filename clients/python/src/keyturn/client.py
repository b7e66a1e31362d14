"""The client: pays once, fails over, and returns only what it has verified."""

import secrets
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import UTC, date, datetime, tzinfo
from pathlib import Path
from typing import NamedTuple, Self

import httpx

from .accounts import Statement
from .anchors import AnchorFile, default_directory
from .approving import Approval
from .blocks import Header
from .cancelling import cancel, with_other_names
from .connections import Connections
from .details import NO_DETAILS, Details
from .drafting import (
    check_draft,
    draft_cancel,
    draft_move,
    draft_order,
    draft_payments,
    draft_rekey,
)
from .drafts import Draft
from .encoding import U64, Hash, encode
from .errors import KeyFileError, require
from .expectations import Expected
from .following import Incoming, Start, cursor_now, follow
from .gathering import Gatherer
from .genesis import Genesis
from .grants import claim, read_grants
from .intents import Intent, NewReference
from .lines import Line
from .log import LogEntry
from .names import UsedNames
from .nodes import Nodes
from .owners import Owner
from .past import Uses
from .paying import pay, pay_many, pay_together
from .prepared import Prepared
from .proofs import Checkpoint
from .queries import PAGE_ENTRIES, Queries
from .reader import Account, VerifiedReceipt
from .references import Name, make_reference, require_ordinary
from .replaced import check_not_overtaken
from .results import Result, receipt_in
from .searching import Search
from .signer import Signer, unsaved
from .statements import statement
from .submitting import Submission, submit_signed
from .terms_calls import TermsCalls
from .times import block_times
from .transfers import Action, Bulk, Cancel, Pay, Rekey, Transfer
from .trust import Trust
from .verifier import Verifier
from .wallet import Wallet, account_of


class Payment(NamedTuple):
    receiver: bytes
    amount: int
    reference: Name
    memo: str | bytes = b""
    created: datetime | None = None


class Client(TermsCalls):
    """Trusts the genesis and the checkpoint, and nothing that a node says.

    Threads may share one, and it goes on working in the child of a `fork`.

    It keeps the newest committee that it has verified in `state_dir`, and starts there next time,
    unless `remember` is false. It keeps the references of dated accounts there too. With
    `allow_pruned_references`, such an account pays although nodes have pruned some of those.

    A call raises `Timeout` after `timeout_s` without progress. A node has `patience_s` to answer before the next is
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
        transport: httpx.BaseTransport | Callable[[], httpx.BaseTransport] | None = None,
        state_dir: str | Path | None = None,
        remember: bool = True,
        allow_pruned_references: bool = False,
    ) -> None:
        self.genesis = genesis
        directory = (state_dir or default_directory()) if remember else None
        file = AnchorFile(Path(directory), genesis.hash) if directory else None
        trust = Trust(genesis, checkpoint, file)
        self._connections = Connections(transport)
        failover = Nodes(nodes, self._connections, patience_s, lambda: trust.block_s, genesis.hash)
        self._queries = Queries(failover, trust, timeout_s)
        self._gatherer = Gatherer(self._queries)
        self._earlier_lists: dict[bytes, Uses] = {}
        index = Path(directory, f"{genesis.hash.hex()}.names.sqlite") if directory else None
        self._names = UsedNames(index, allow_pruned_references)
        self._verifier = Verifier(genesis, checkpoint)
        self._verifier.checkpoint_status = trust.checkpoint_status

    @property
    def anchored(self) -> bool:
        """Whether it has a checkpoint that no committee so far has shown to be too old.

        A remembered committee does not anchor it, since that is only as good as the first run.
        """
        return self._verifier.anchored

    @property
    def verifier(self) -> Verifier:
        """An offline verifier that holds every handover since genesis, which this may fetch."""
        self._verifier.schedule = self._queries.whole_schedule()
        return self._verifier

    def speak_for(self, holder: Wallet | str | Path, passphrase: str | None = None) -> None:
        """Lets it read what a closed network shows to a wallet, to the reader whose directory this
        is, or to the bearer of this file from `keyturn pass new`. A wallet that is given to any other
        call counts too.
        """
        if isinstance(holder, Wallet):
            self._queries.speak_for(holder)
        else:
            self._queries.nodes.passes.add_file(Path(holder), passphrase)

    def close(self) -> None:
        """Closes its connections. A receipt's `proof` can still open one."""
        self._connections.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def tip(self, *, stale: bool = False) -> Header:
        """The newest header that any node proves. `stale` also takes it from a halted node."""
        return self._queries.tip(stale)

    def header(self, height: int) -> Header:
        encode(height, U64)
        require(height > 0, "height 0 has no header")
        return self._queries.ask(lambda reader: reader.header(height))

    def account(self, account: bytes, *, stale: bool = False) -> Account:
        """The newest state that any node proves. `stale` also takes it from a halted node."""
        encode(account, Hash)
        return self._queries.account(account, stale=stale)

    def receipt(
        self,
        transfer_id: bytes,
        *,
        to: bytes | None = None,
        amount: int | None = None,
        allow_rejected: bool = False,
    ) -> VerifiedReceipt:
        """It raises `Invalid` for another receiver or amount, and `Rejected` if no money moved."""
        encode(transfer_id, Hash)
        receipt = self._queries.receipt(transfer_id)
        expected = Expected(to=to, amount=amount, allow_rejected=allow_rejected)
        expected.check(receipt.order, receipt.outcome, receipt)
        return receipt

    def look_up(
        self, sender: bytes, reference: Name, *, since: int = 0
    ) -> list[VerifiedReceipt | LogEntry]:
        """Every outcome that the sender's reference has had, oldest first.

        Those before the height `since` may be left out. One whose block is pruned is a `LogEntry`.
        A hold that has ended is given as the receipt of its end, which needs its blocks.
        """
        name, search = Intent.in_all_spellings(Cancel(), reference), self._search(sender, since)
        outcomes = search.every_outcome(
            self._queries.account(self._queries.speak_for(sender)), name, since
        )
        return [self._end_of(it) or it for it in outcomes]

    def statement(
        self,
        account: bytes,
        first: int | date = 0,
        last: int | date | None = None,
        *,
        time_zone: tzinfo = UTC,
        page_entries: int = PAGE_ENTRIES,
    ) -> Statement:
        """Every entry from `first` through `last`, by default the tip. Each page has the timeout.

        Each end is a height, a day in `time_zone`, or a `datetime` with a time zone.
        """
        encode(account, Hash)
        return statement(self._queries, account, first, last, time_zone, page_entries)

    def block_times(self, heights: Iterable[int]) -> dict[int, int]:
        """The verified `time_ms` of each height, such as those of a statement's entries."""
        heights = tuple(heights)
        encode(heights, tuple[U64, ...])
        return block_times(self._queries, heights)

    def cursor(self, account: bytes) -> str:
        """A cursor after the newest block. Saved before `follow`, it lets a restart miss nothing."""
        encode(account, Hash)
        return str(cursor_now(self._queries, account))

    def follow(
        self, account: bytes, cursor: str | None = None, *, since: Start = 0, holds: bool = False
    ) -> Iterator[Incoming]:
        """The payments to the account after `cursor`, or with none from the height `since`.

        `since="now"` needs no history. It waits for new payments, also while no node answers.
        With `holds`, it also gives each hold for the account, and each that is declined or expires.
        """
        encode(account, Hash)
        return follow(self._queries, account, cursor, since, holds)

    def pay(
        self,
        wallet: Wallet,
        receiver: bytes,
        amount: int,
        reference: Name | NewReference,
        memo: str | bytes = b"",
        created: datetime | None = None,
        *,
        since: int = 0,
    ) -> VerifiedReceipt:
        """Pays once for each reference, however often and whenever it is called.

        A rejection is a receipt too, so read `settled`. A dated account's payment is named by its
        reference and `created` together, so every try must repeat both.
        """
        return self._once(
            wallet, Pay(receiver, amount), reference, since, Details.of(memo, created)
        )

    def cancel(
        self, wallet: Wallet, reference: Name, created: datetime | None = None
    ) -> VerifiedReceipt:
        """Uses up the reference, so that no order that was signed under it can take effect.

        The receipt has the reason `CANCELLED`. It raises `Conflict` if a payment came first, under any
        spelling of the reference, which is used up all the same.
        """
        require_ordinary(reference)
        search, details = self._search(wallet), Details.of(created=created)
        with self._present_conflicts():
            return receipt_in(cancel(self._queries, search, wallet, reference, details))

    def pay_many(
        self, wallet: Wallet, payments: Iterable[Payment], *, since: int = 0
    ) -> list[Result]:
        """Makes each payment as `pay` does, thousands at a time, and returns a result for each.

        They may commit in any order. If the balance does not cover those that are still to be made,
        or one's receiver has no account, it raises `Invalid` and sends none. After any other error,
        call it again with the same payments.
        """
        search = self._search(wallet, since)
        return self._up_to_date(pay_many(self._queries, search, wallet, _intents(payments)))

    def pay_atomically(self, wallet: Wallet, payments: Iterable[Payment]) -> list[VerifiedReceipt]:
        """Sends up to 256 payments so that all settle, or none does. It is safe to repeat.

        After a rejection, another try needs new references for all.
        """
        with self._present_conflicts():
            return pay_together(self._queries, self._search(wallet), wallet, _intents(payments))

    def open(
        self,
        wallet: Wallet,
        keys: Owner | str | Path,
        amount: int,
        reference: Name | NewReference,
        memo: str | bytes = b"",
        created: datetime | None = None,
        *,
        since: int = 0,
    ) -> VerifiedReceipt:
        """Opens and funds the account `keys.account_id`. It is as safe to repeat as `pay`.

        `keys` may be the path of a wallet or an `account.json`, and must be for a dated account
        or one of a further asset.
        """
        self._queries.speak_for(wallet)
        action = self._opening(keys, amount)
        wallet.keep_opened(action.keys)
        return self._once(wallet, action, reference, since, Details.of(memo, created))

    def rekey(
        self,
        wallet: Wallet,
        signer: Signer,
        reference: Name | NewReference,
        *,
        since: int = 0,
        without_backup: bool = False,
    ) -> VerifiedReceipt:
        """Gives the account the keys of `signer`, once the wallet has them on disk.

        Keys that are in no file yet can be in no backup, so they need `without_backup`.
        """
        if unsaved(signer.keys) and not without_backup:
            raise KeyFileError(
                "the new keys are in no file, so no backup has them. First call wallet.add(signer) "
                "and back the wallet up, or else give without_backup=True"
            )
        action = Rekey.to(
            signer, self.genesis.hash, wallet.account, make_reference(_name(reference))
        )
        wallet.add(signer)
        receipt = self._once(wallet, action, reference, since)
        check_not_overtaken(self._queries, receipt, signer.keys)
        if receipt.settled and wallet.directory is not None:
            Prepared.end(wallet.directory, signer.keys.fingerprint)
        return receipt

    def claim(
        self,
        wallet: Wallet,
        signer: Signer,
        grants: str | Path,
        reference: Name | NewReference,
        *,
        since: int = 0,
    ) -> VerifiedReceipt:
        """Gives a frozen account the keys of `signer`, which the proposal of the file `grants` names."""
        action = claim(read_grants(grants), wallet.account, signer.keys)
        wallet.add(signer)
        self._queries.nodes.passes.add(wallet, action)
        return self._once(wallet, action, reference, since)

    def new_reference(self, sender: Wallet | bytes) -> NewReference:
        """A random reference, which no search of earlier orders is needed for.

        With it a wallet whose orders no node has any more can still move its money to a new
        account. A call is safe to repeat with the same object, which can be pickled.
        """
        account = self._queries.account(self._queries.speak_for(sender))
        return NewReference(secrets.token_bytes(16), self.genesis.hash, account)

    def draft(
        self,
        sender: Wallet | bytes,
        payments: Iterable[Payment],
        *,
        valid_hours: float | None = None,
        since: int = 0,
    ) -> Draft:
        """Those of the payments that are not settled yet, for signing apart. It needs no key.

        A joint account's draft lasts 24 hours, and another's under one window. `valid_hours` gives
        it up to 511 windows.
        """
        search, lines = self._search(sender, since), _lines(account_of(sender), payments)
        return draft_payments(self._queries, search, account_of(sender), lines, valid_hours)

    def draft_pay_atomically(self, sender: Wallet | bytes, payments: Iterable[Payment]) -> Draft:
        """It raises `Invalid` if one of the references has had an outcome."""
        search, lines = self._search(sender), _lines(account_of(sender), payments)
        return draft_order(self._queries, search, account_of(sender), lines, atomic=True)

    def draft_move(
        self,
        sender: Wallet | bytes,
        receiver: bytes,
        amount: int,
        *,
        valid_hours: float | None = None,
    ) -> Draft:
        """One payment under a new reference, for an account whose orders no node has any more."""
        return draft_move(
            self._queries, self._queries.speak_for(sender), Pay(receiver, amount), valid_hours
        )

    def draft_cancel(self, draft: Draft) -> Draft:
        """Withdraws that draft, once it is signed and submitted. Each result is as that of `cancel`."""
        return draft_cancel(self._queries, draft)

    def draft_rekey(
        self,
        sender: Wallet | bytes,
        keys: Owner,
        *,
        valid_hours: float | None = None,
        grants: str | Path | None = None,
        never_held: bool = False,
    ) -> Draft:
        """Gives the account other keys or holders. The new ones sign first, and then the present.

        With the file `grants`, a frozen account claims them, and only the new ones sign. If the
        statement is pruned or very long, it takes your word that no new holder has held the account.
        """
        return draft_rekey(
            self._queries, self._queries.speak_for(sender), keys, valid_hours, grants, never_held
        )

    def check_draft(self, draft: Draft, wallet: Wallet | None = None, *, since: int = 0) -> float:
        """Proves what a holder would otherwise take on the drafter's word: that no payment
        would be repeated, and that the draft can take effect now. Returns about how many seconds it
        stays valid. `wallet` is the account's own, whose files then serve the search.
        """
        search = self._search(_sender(draft.sender, wallet), since)
        height = check_draft(self._queries, search, draft).height
        return (draft.last_valid - height) * self._queries.trust.block_s

    def sign_draft(self, draft: Draft, holder: Wallet, wallet: Wallet | None = None) -> Draft:
        """As `Draft.sign`, once `check_draft` has passed. Any error signs nothing."""
        _sender(draft.sender, wallet)
        self._queries.speak_for(holder)
        check_draft(self._queries, self._search(wallet or holder), draft)
        return draft._sign(holder, self.genesis, Approval)

    def submit_draft(self, draft: Draft, wallet: Wallet | None = None) -> list[Result]:
        """Sends a signed draft, and returns a result for each payment. It is safe to repeat.

        It raises `Voided` once the rest can never take effect. `wallet` is the account's own, whose
        files then serve the search.
        """
        search = self._search(_sender(draft.sender, wallet))
        results = Submission(self._queries, search, draft).run()
        if draft.cancels:
            results = with_other_names(self._queries, search, draft, results)
        if draft.rekey is not None and isinstance(results[0], VerifiedReceipt):
            check_not_overtaken(self._queries, results[0], draft.rekey.keys)
        return self._up_to_date(results)

    def submit(self, transfer: Transfer, wallet: Wallet | None = None) -> VerifiedReceipt:
        """Sends the same bytes to one node after another, until one proves their outcome.

        It first searches as `pay` does, and sends nothing that would repeat a payment.
        `wallet` is the sender's own, whose files then serve the search.
        """
        require(not isinstance(transfer.order.action, Bulk), "send a bulk with submit_bulk")
        return receipt_in(self.submit_bulk(transfer, wallet)[0])

    def submit_bulk(self, transfer: Transfer, wallet: Wallet | None = None) -> list[Result]:
        """As `submit`, with a result for each of the order's members."""
        search = self._search(_sender(transfer.order.sender, wallet))
        return self._up_to_date(submit_signed(self._queries, search, transfer))

    def _search(
        self, sender: Wallet | bytes, since: int = 0, new: NewReference | None = None
    ) -> Search:
        self._check_since(self._queries.speak_for(sender), since)
        wallet = sender if isinstance(sender, Wallet) else None
        return Search(self._queries, self._earlier_lists, self._names, wallet, new)

    def _check_since(self, sender: bytes, since: int) -> None:
        """A date or a time in its place is a mistake that the caller should hear of."""
        encode(since, U64)
        self._queries.await_height(sender, since - 1)

    def _first_outcome(
        self,
        wallet: Wallet,
        action: Action,
        reference: Name | NewReference,
        since: int,
        details: Details = NO_DETAILS,
    ) -> VerifiedReceipt:
        intent = Intent.of(action, _name(reference), details)
        new = reference if isinstance(reference, NewReference) else None
        if new is not None:
            require(new.drawn_after.id == wallet.account, "the reference is for another account")
            require(new.network == self.genesis.hash, "the reference is for another network")
            # No search may end before the state that it starts from.
            self._queries.account(self._queries.speak_for(wallet), at_least=new.drawn_after.height)
        search = self._search(wallet, since, new)
        # A group shares its leader's search, and that of a new reference covers no other.
        if new is None and self._gatherer.takes(intent):
            return receipt_in(self._gatherer.pay(search, wallet, intent))
        return receipt_in(pay(self._queries, search, wallet, intent))


def _intents(payments: Iterable[Payment]) -> list[Intent]:
    rows = (Payment(*row) for row in payments)
    return [Intent.of(Pay(*it[:2]), it.reference, Details.of(it.memo, it.created)) for it in rows]


def _lines(sender: bytes, payments: Iterable[Payment]) -> list[Line]:
    return [
        Line.of(sender, Pay(*it[:2]), it.reference, number, Details.of(it.memo, it.created))
        for number, it in enumerate((Payment(*row) for row in payments), 1)
    ]


def _name(reference: Name | NewReference) -> Name:
    return reference.reference if isinstance(reference, NewReference) else reference


def _sender(account: bytes, wallet: Wallet | None) -> Wallet | bytes:
    require(account_of(wallet or account) == account, "the wallet is not the sender's")
    return wallet or account
