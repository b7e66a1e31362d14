"""What a signer must know of a draft's payments before it signs them."""

import logging
from dataclasses import dataclass
from typing import TYPE_CHECKING

from . import frozen_list
from .accounts import AccountProof
from .columns import with_columns
from .errors import AlteredDraft, Invalid, Unchecked, Voided, require
from .live import require_live
from .proofs import ByCertificate
from .references import right_spelling
from .verifier import Verifier
from .wallet import Wallet

if TYPE_CHECKING:
    from .drafts import Draft

_REMEDY = "Sign it with Client.sign_draft, which asks the chain"

_log = logging.getLogger("keyturn")


@dataclass(frozen=True)
class Approval:
    """Lets one draft be signed. Only the checks of this module and of `drafting` make one."""


def approve_offline(draft: "Draft", verifier: Verifier, wallet: Wallet) -> Approval:
    """Goes by what the draft proves of itself, and by what the wallet holds."""
    if draft.payments and not draft.cancels:
        for line in draft.payments:
            if (right := right_spelling(line.reference)) is not None:
                raise Unchecked(f"{line.name} may have been made as {right}. Draft it anew as that")
        _require_unused_before_the_log(draft, verifier, wallet)
        if any(it.details.created_ms is not None for it in draft.payments):
            _log.warning(
                "only nodes can tell whether it has paid with another `created`. %s", _REMEDY
            )
    return Approval()


def require_todays_form(draft: "Draft") -> None:
    if not draft.long:
        raise Voided("the draft is from before protocol version 5; draft the same references anew")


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
    # Only handovers show the version, and the last block of a committee may come before a later one.
    header, versions = proof.block.header, [it.committee.version for it in proof.block.handovers]
    if isinstance(proof.block.support, ByCertificate) and header.next_committee == header.committee:
        require_live(max(versions, default=verifier.genesis.version))
    return proof.state
