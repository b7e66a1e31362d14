"""Keys that a rekey has replaced get no new power, since they may have been stolen."""

import time
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import chain, product

from .accounts import Role
from .deadline import Deadline
from .errors import Invalid, KeyFileError, NodeError, Timeout, require, unless_refused
from .keys import Keys, PublicKey
from .owners import Identity, Joint, Owner
from .parallel import for_each
from .queries import Queries
from .reader import Account, Reader, VerifiedReceipt
from .receivers import said_to_exist
from .refusals import LASTING_CODES, RESTART_S
from .transfers import Action, Claim, Open, Rekey

# The longest statement that is searched for former holders.
_MOST_ENTRIES = 100_000


def check_new_power(
    queries: Queries, sender: Account, action: Action, is_own: bool = False
) -> None:
    """Refuses an order that would give an account to keys which the chain shows to be replaced.

    `is_own` if the sender's wallet holds its new keys. It may be racing a thief, so it then waits
    for no second node.
    """
    if isinstance(action, Rekey | Claim) and action.keys != sender.keys:
        check_fit(queries, sender, action.keys, isinstance(action, Claim), is_own)
    # Sole keys that were replaced on this network have their account already. And an account that
    # exists gets nothing new by an opening, which may be a repeat.
    elif (
        isinstance(action, Open)
        and isinstance(action.keys, Joint)
        and (queries.trust.is_closed or _find(queries, action.account) is None)
    ):
        check_unreplaced(queries, sender, action.keys, opened=action.account)


def check_fit(
    queries: Queries, account: Account, keys: Owner, is_claim: bool, is_own: bool = False
) -> None:
    """Refuses keys that could leave a thief something.

    A claim gives every holder new power. It also ends a lock, which is all that keeps a thief's
    holds from being accepted. A lower threshold gives new power to the holders that stay.
    """
    require(
        not (is_claim and account.locked and account.held),
        f"the account has {account.held} in open holds, which could be accepted once the claim ends "
        "its lock. Wait until those holds have ended",
    )
    all_gain = is_claim or keys.threshold < account.keys.threshold
    check_unreplaced(queries, account, keys, is_own, () if all_gain else account.keys.holders)


def check_unreplaced(
    queries: Queries,
    sender: Account,
    owner: Owner,
    is_own: bool = False,
    present: Sequence[Keys] = (),
    opened: bytes | None = None,
) -> None:
    """Refuses an owner with a holder whom its own account, or the owner's, has since replaced.

    The `present` holders gain nothing, so a closed network need not show their own accounts.
    """

    def check(first: Identity) -> None:
        holders = first.keys.holders
        try:
            is_quick = is_own and not queries.trust.is_closed
            # A holder needs no account of its own.
            account = (_shown if is_quick else _find)(queries, first.account)
        except NodeError as error:
            if error.code != "not_permitted" or not queries.trust.is_closed:
                raise
            if all(holder in present for holder in holders):
                return
            raise KeyFileError(
                f"a holder who gains power has the account {first.account.hex()}, and the closed "
                "network hides whether that has replaced these keys. Have the holder make a new "
                "wallet, or speak for it too"
            ) from error
        if account and any(holder not in account.keys.holders for holder in holders):
            raise _replaced_by(account)

    firsts: list[Owner] = [*owner.holders, owner] if isinstance(owner, Joint) else [owner]
    identities = [it for it in _identities(queries, sender, firsts) if it.account != opened]
    if queries.trust.is_closed:
        ids = [it.account for it in identities]
        existing = said_to_exist(queries, ids, witnesses=1 if is_own else 2)
        identities = [it for it in identities if it.account in existing]
    for_each(identities, check, queries.deadline())


def check_no_former_holder(
    queries: Queries, account: Account, new: Owner, never_held: bool
) -> None:
    """Refuses to give the account back to a holder that it has replaced.

    Only its statement shows those. Where it does not, this takes the caller's word.
    """
    joining = [it for it in new.holders if it not in account.keys.holders]
    if joining and account.entries <= _MOST_ENTRIES:
        with unless_refused("pruned"):
            if any(it in joining for owner in _owners(queries, account) for it in owner.holders):
                raise _replaced_by(account)
            return
    if joining and not never_held:
        raise KeyFileError(
            "the statement is too long or pruned to show which holders the account has replaced. If "
            "each new holder's wallet is new, say so with never_held=True"
        )


def _replaced_by(account: Account) -> KeyFileError:
    return KeyFileError(
        f"the account {account.id.hex()} has replaced these keys; make a new wallet, and name that"
    )


def check_never_held(queries: Queries, account: Account, keys: Owner, first: Owner | None) -> None:
    """Proves by the account's whole statement that no former owner's keys include all of these.

    `first` are its first keys, if its wallet knows them.
    """
    try:
        were_first = any(it.account == account.id for it in _identities(queries, account, [keys]))
        former = chain([first] if first else [], _owners(queries, account))
        if were_first or any(
            it != account.keys and _keys_of(keys) <= _keys_of(it) for it in former
        ):
            raise KeyFileError("the account has replaced these keys; make new ones")
    except NodeError as error:
        if error.code != "pruned":
            raise
        raise KeyFileError(
            "the account may have replaced these keys in a block that the nodes have pruned. Name a "
            "node with an archive, or make new keys with Signer.generate"
        ) from error


def _owners(queries: Queries, account: Account) -> Iterator[Owner]:
    """All that orders have given it. Its first entry is its opening, unless it is in the genesis."""
    pages = queries.pages(account.id, 0, account.height)
    for place, entry in enumerate(it for page in pages for it in page.entries):
        if entry.outcome.settled and (place == 0 or entry.role is Role.REKEYER):
            action = queries.receipt(entry.transfer).order.action
            if isinstance(action, Rekey | Claim) or (
                isinstance(action, Open) and action.account == account.id
            ):
                yield action.keys


def _keys_of(owner: Owner) -> set[PublicKey]:
    return {key for holder in owner.holders for key in holder.keys}


def _identities(queries: Queries, sender: Account, owners: Sequence[Owner]) -> list[Identity]:
    """Every account that they can have opened on the sender's network."""
    assets = queries.assets() if sender.log_since else ()
    codes = [None, *(it.terms.code for it in assets[1:] if it.terms)]
    return [Identity(*it) for it in product(owners, (False, True), codes)]


def check_not_overtaken(queries: Queries, rekey: VerifiedReceipt, keys: Owner) -> None:
    """Two copies of a wallet can each settle a rekey in one block, and the later keys stay."""
    if not rekey.settled:
        return
    present = _keys_after(queries, rekey)
    if present != keys and not (rekey.earlier and _has_outlasted_its_block(queries, rekey)):
        raise KeyFileError(
            "the rekey has settled, but another one has replaced its keys since. Keep every copy "
            "of the wallet: only the one that made that rekey reaches the money"
        )


def _keys_after(queries: Queries, rekey: VerifiedReceipt) -> Owner:
    """The account's keys as of that block, or of a later one."""
    patience = Deadline(RESTART_S)
    while True:
        try:
            return queries.account(rekey.order.sender, patience, at_least=rekey.height).keys
        except (NodeError, Timeout) as error:
            if patience.left() <= 0:
                raise Timeout(
                    "the rekey has settled, but no node shows whether another one has replaced "
                    f"its keys. Keep every copy of the wallet: {error}"
                ) from error
        time.sleep(RESTART_S / 50)


def _has_outlasted_its_block(queries: Queries, rekey: VerifiedReceipt) -> bool:
    """Whether the statement shows that no change of keys followed it in its block."""
    pages = queries.pages(rekey.order.sender, rekey.height, rekey.height)
    entries = (it for page in pages for it in page.entries)
    may_be_rekeys = [it.transfer for it in entries if it.outcome.settled and not it.amount]
    return may_be_rekeys[-1:] == [rekey.order.id]


def _shown(queries: Queries, account: bytes) -> Account | None:
    states = queries.ask_each(lambda reader: reader.account(account), queries.deadline())
    return max(states.values(), key=lambda it: it.height, default=None)


def _find(queries: Queries, account: bytes) -> Account | None:
    """Absence has no proof, so one node of two is not believed. The other gets time to come back."""
    heard, patience = set[str](), Deadline(RESTART_S)
    deadline, at_least = queries.deadline(), queries.trust.acknowledged_height()

    def read(reader: Reader) -> Account:
        hear = partial(heard.add, reader.node.address.url)
        try:
            return Account.of(*reader.account_proof(account, on_denial=hear))
        except (Invalid, NodeError) as error:
            if isinstance(error, Invalid) or error.code in LASTING_CODES:
                hear()
            raise

    while True:
        try:
            return queries.ask_newest(read, deadline, at_least)
        except NodeError as error:
            if error.code != "not_found":
                raise
        if len(heard) >= min(2, queries.nodes.count):
            return None
        if patience.left() <= 0:
            raise NodeError(
                "unreachable",
                f"only one node says that {account.hex()} has no account, so its keys may "
                "have been replaced. Try again, or name a further node",
            )
