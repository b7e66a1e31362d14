"""What a signer must know of a draft's payments before it signs them."""

from dataclasses import dataclass
from typing import TYPE_CHECKING

from . import frozen_list
from .accounts import AccountProof
from .columns import with_columns
from .errors import AlteredDraft, Invalid, Unchecked, require
from .old_records import wakes_after
from .owners import Joint
from .transfers import LONG_WINDOWS
from .verifier import Verifier
from .wallet import Wallet

if TYPE_CHECKING:
    from .drafts import Draft

_REMEDY = "Sign it with Client.sign_draft, which asks the chain"


@dataclass(frozen=True)
class Approval:
    """Lets one draft be signed. Only the checks of this module and of `drafting` make one."""


def approve_offline(draft: "Draft", verifier: Verifier, wallet: Wallet) -> Approval:
    """Goes by what the draft proves of itself, and by what the wallet holds."""
    genesis = verifier.genesis
    if draft.cancels or not draft.payments:
        return Approval()
    if draft.long:
        _require_unused_before_the_log(draft, verifier, wallet)
        return Approval()
    if draft.proves_unpaid():
        earliest = max(0, draft.last_valid - LONG_WINDOWS * genesis.window_blocks)
    else:
        earliest = _unpaid_through(draft, verifier)
    # A short order that is dated ahead could wake after this one has released its reference.
    signed = wallet.old_signatures(draft.network, draft.sender)
    references = {reference for intent in draft.intents for reference in intent.references}
    if not isinstance(draft.keys, Joint) and wakes_after(signed, references) > earliest:
        problem = (
            "this wallet has signed one of the references in a draft that may still take effect"
        )
        raise Unchecked(
            f"{problem}. {_REMEDY}, or draft the same references anew once that one has expired"
        )
    return Approval()


def _require_unused_before_the_log(draft: "Draft", verifier: Verifier, wallet: Wallet) -> None:
    """Its orders count only under version 5, whose log stops every other repeat."""
    account = _proved_account(draft, verifier)
    if account.state.log is None:
        raise AlteredDraft("the draft's proof is from before protocol version 5")
    frozen = account.sent_record
    if frozen.count == 0 or draft.is_fresh_after(frozen.hash):
        return
    if (listed := frozen_list.read(wallet.directory, frozen)) is None:
        problem = "the wallet lacks the list of the account's references from before version 5"
        raise Unchecked(f"{problem}. {_REMEDY}, or copy earlier/ from a wallet that has it")
    intents = with_columns(verifier.genesis, listed, draft.intents)
    used = {it.reference for it in listed.find(r for each in intents for r in each.references)}
    for line, intent in zip(draft.payments, intents, strict=True):
        require(used.isdisjoint(intent.references), f"{line.name} has had an outcome")


def _proved_account(draft: "Draft", verifier: Verifier) -> AccountProof:
    if (proof := draft.proof) is None:
        raise Unchecked(f"the draft does not show that its payments are unpaid. {_REMEDY}")
    try:
        verifier.verify(proof.block)
        proof.state.check(proof.block.header, draft.sender)
    except Invalid as error:
        remedy = f"{_REMEDY}, or give the drafter's checkpoint"
        raise Unchecked(f"the draft's account is not proved: {error}. {remedy}") from None
    return proof.state


def _unpaid_through(draft: "Draft", verifier: Verifier) -> int:
    """The proved height of a short draft's history, which has none of its references.

    A payment that is made after it holds its reference for as long as the draft lives.
    """
    if draft.after is not None or (history := draft.history) is None:
        raise Unchecked(f"the draft does not show that its payments are unpaid. {_REMEDY}")
    account = _proved_account(draft, verifier)
    if history.hash != account.sent_record.hash:
        raise AlteredDraft("the draft's history is not the sender's")
    if draft.last_valid > (height := account.state.height) + verifier.genesis.window_blocks:
        problem = f"the draft's history ends at height {height}, which is too early for it"
        raise Unchecked(f"{problem}. Draft the same references anew")
    draft.require_absent_from(history)
    return height
