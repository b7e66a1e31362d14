"""What a signer must know of a draft's payments before it signs them."""

from dataclasses import dataclass
from typing import TYPE_CHECKING

from .attempts import Attempts
from .errors import Invalid, Unchecked
from .genesis import Genesis
from .owners import Joint
from .record_files import RecordFiles
from .sent_store import Coverage
from .transfers import LONG_WINDOWS
from .wallet import Wallet

if TYPE_CHECKING:
    from .drafts import Draft

_REMEDY = (
    "Sign it with Client.sign_draft, which asks the chain. Or, once any earlier draft has expired, "
    "draft it with the longest valid_hours"
)


@dataclass(frozen=True)
class Approval:
    """Lets one draft be signed. Only the checks of this module and of `drafting` make one."""

    after: int
    """The height above which the signature can take effect, for the wallet's record."""


def approve_checked(draft: "Draft", genesis: Genesis) -> Approval:
    """For a draft whose references are known to be absent from the account's orders."""
    is_long = draft.after is not None
    return Approval(0 if is_long else max(0, draft.last_valid - genesis.window_blocks))


def approve_offline(
    draft: "Draft", genesis: Genesis, wallet: Wallet, attempts: Attempts
) -> Approval:
    """Goes by what the draft proves of itself, and by what the wallet has signed before."""
    checked, is_joint = approve_checked(draft, genesis), isinstance(draft.keys, Joint)
    if not draft.payments:
        return checked
    signed = attempts.heights(draft.all_references)
    if draft.proves_unpaid():
        # A short order that is dated ahead could wake after this one has released its reference.
        first_valid = max(0, draft.last_valid - LONG_WINDOWS * genesis.window_blocks)
        if not is_joint and any(height > first_valid for _, height in signed):
            raise _signed_before()
        return checked
    if is_joint:
        raise Unchecked(f"the draft does not show that its payments are unpaid. {_REMEDY}")
    if draft.since > 0:
        raise Unchecked(f"its drafter searched only from height {draft.since}. Draft it again")
    if not attempts.is_kept():
        raise Unchecked(f"the wallet cannot keep a record of what it signs. {_REMEDY}")
    if signed:
        raise _signed_before()
    if _is_in_record(draft, wallet):
        raise Invalid("the wallet's record shows that one of the references has had an outcome")
    # Its `after` may be a hash that is still to come.
    return checked if draft.after is None else Approval(draft.last_valid)


def _is_in_record(draft: "Draft", wallet: Wallet) -> bool:
    """The record also has what the wallet has read of another copy's orders."""
    if wallet.directory is None or wallet.account != draft.sender:
        return False
    files = RecordFiles(wallet.directory, Coverage(draft.network, draft.sender, 0, 0, None, 0))
    while True:
        store, held = files.open()
        if (found := store.find(held, draft.all_references)) is not None:
            return bool(found)


def _signed_before() -> Unchecked:
    problem = "this wallet has signed one of the references in another draft or payment"
    return Unchecked(f"{problem}, so it may be paid. {_REMEDY}")
