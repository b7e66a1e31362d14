"""What a signer must know of a draft's payments before it signs them."""

from dataclasses import dataclass
from typing import TYPE_CHECKING

from .attempts import Attempts
from .errors import AlteredDraft, Invalid, Unchecked
from .owners import Joint
from .transfers import LONG_WINDOWS
from .verifier import Verifier

if TYPE_CHECKING:
    from .drafts import Draft

_REMEDY = "Sign it with Client.sign_draft, which asks the chain"


@dataclass(frozen=True)
class Approval:
    """Lets one draft be signed. Only the checks of this module and of `drafting` make one."""


def approve_offline(draft: "Draft", verifier: Verifier, attempts: Attempts) -> Approval:
    """Goes by what the draft proves of itself, and by what the wallet has signed before."""
    genesis = verifier.genesis
    if not draft.payments:
        return Approval()
    if draft.proves_unpaid():
        earliest = max(0, draft.last_valid - LONG_WINDOWS * genesis.window_blocks)
    else:
        earliest = _unpaid_through(draft, verifier)
    # A short order that is dated ahead could wake after this one has released its reference.
    signed = () if isinstance(draft.keys, Joint) else attempts.heights(draft.all_references)
    if any(height > earliest for _, height in signed):
        problem = (
            "this wallet has signed one of the references in a draft that may still take effect"
        )
        raise Unchecked(
            f"{problem}. {_REMEDY}, or draft the same references anew once that one has expired"
        )
    return Approval()


def _unpaid_through(draft: "Draft", verifier: Verifier) -> int:
    """The proved height of a short draft's history, which has none of its references.

    A payment that is made after it holds its reference for as long as the draft lives.
    """
    history, proof = draft.history, draft.proof
    if draft.after is not None or history is None or proof is None:
        raise Unchecked(f"the draft does not show that its payments are unpaid. {_REMEDY}")
    try:
        verifier.verify(proof.block)
        proof.state.check(header := proof.block.header, draft.sender)
    except Invalid as error:
        remedy = "Give the drafter's checkpoint, or draft the same references with valid_hours"
        raise Unchecked(f"the draft's history is not proved: {error}. {remedy}") from None
    if history.hash != proof.state.sent_record.hash:
        raise AlteredDraft("the draft's history is not the sender's")
    if draft.last_valid > header.height + verifier.genesis.window_blocks:
        problem = f"the draft's history ends at height {header.height}, which is too early for it"
        raise Unchecked(f"{problem}. Draft the same references anew")
    draft.require_absent_from(history)
    return header.height
