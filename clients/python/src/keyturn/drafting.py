"""Makes drafts of what is still unpaid, and checks those of others against the chain."""

import secrets
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from .drafts import Draft, GrantPath, KeyChange, KeyClaim, Line
from .errors import AlteredDraft, Invalid, NodeError, Voided, require
from .grants import claim, read_grants
from .owners import Joint, Owner
from .queries import Queries
from .reader import Account
from .receivers import require_covered, require_known
from .searching import Intent, Search, check_intents
from .sending import Conflict
from .signer import check_can_receive
from .transfers import LONG_WINDOWS, MAX_BULK_PAYMENTS, Pay

# How long the holders of a joint account have to sign, unless the draft says otherwise.
JOINT_HOURS = 24


def draft_payments(
    queries: Queries, search: Search, sender: bytes, lines: Sequence[Line], hours: float | None
) -> Draft:
    """Refuses a list that would meet a rejection, since that voids the rest of a long draft."""
    intents = _intents(sender, lines)
    account = queries.account(sender)
    draft = _empty_draft(queries, account, hours, isinstance(account.keys, Joint))
    results, unpaid = search.results(account, intents), []
    for line, intent in zip(lines, intents, strict=True):
        if (result := results.get(intent.references[0])) is None:
            unpaid.append(line)
        elif isinstance(result, Conflict):
            result.add_note(f"It is payment {line.line}, {line.reference!r}. Correct or drop it.")
            raise result
        elif result.reason is not None:
            cause = f"was rejected before as {result.reason.name}; give it a new reference"
            raise Invalid(f"payment {line.line}, {line.reference!r}, {cause}")
    if unpaid:
        _require_not_frozen(account)
    require_covered(account, [Pay(line.receiver, line.amount) for line in unpaid])
    for line in unpaid:
        require(line.amount > 0, f"payment {line.line}, {line.reference!r}, has no amount")
    require_known(queries, {line.receiver for line in unpaid})
    return replace(draft, since=search.since, payments=tuple(unpaid))


def draft_rekey(
    queries: Queries, sender: bytes, keys: Owner, hours: float | None, grants: str | Path | None
) -> Draft:
    check_can_receive(keys)
    account = queries.account(sender)
    version = queries.trust.committee.version
    require(version >= 4 or not isinstance(keys, Joint), _needs_version_4("a joint account"))
    problem = "an account is as strong as its weakest holder, and may not get weaker"
    require(keys.suite.strength >= account.keys.suite.strength, problem)
    draft = _empty_draft(queries, account, hours, is_slow=version >= 4)
    if grants is None:
        _require_not_frozen(account)
        return replace(draft, rekey=KeyChange(secrets.token_bytes(16), keys))
    action = claim(read_grants(grants), sender, keys)
    grant = GrantPath(action.position, action.path)
    return replace(draft, keys=keys, claim=KeyClaim(secrets.token_bytes(16), grant))


def check_draft(queries: Queries, search: Search, draft: Draft) -> float:
    """Returns about how many seconds it stays valid."""
    genesis = queries.trust.genesis
    require(draft.network == genesis.hash, "the draft is for another network")
    intents, account = _intents(draft.sender, draft.payments), queries.account(draft.sender)
    if paid := search.results(account, intents):
        line = next(
            it for it, at in zip(draft.payments, draft.references, strict=True) if at in paid
        )
        count = f"{len(paid)} of its references have had an outcome"
        raise Invalid(f"{count}, first that of payment {line.line}, {line.reference!r}")
    if draft.after is not None and draft.after != account.sent_hash:
        raise Voided("the draft does not follow the account's last order; draft it again")
    if draft.last_valid <= account.height:
        raise Voided(f"the draft expired at height {draft.last_valid}; draft it again")
    require_keys(draft, account)
    life = genesis.window_blocks * (1 if draft.after is None else LONG_WINDOWS)
    blocks = draft.last_valid - account.height
    require(blocks <= life, f"the draft is dated ahead: it would wait for {blocks - life} blocks")
    return blocks * queries.trust.block_s


def require_keys(draft: Draft, account: Account) -> None:
    if draft.claim is None and draft.keys != account.keys:
        raise AlteredDraft("the draft names other keys or holders than the account has now")


def _require_not_frozen(account: Account) -> None:
    if account.frozen:
        raise NodeError("frozen", "the account is frozen, and must first claim new keys")


def _intents(sender: bytes, lines: Sequence[Line]) -> list[Intent]:
    intents = [Intent.of(Pay(line.receiver, line.amount), line.reference) for line in lines]
    check_intents(sender, intents)
    return intents


def _empty_draft(queries: Queries, account: Account, hours: float | None, is_slow: bool) -> Draft:
    """`is_slow` if it takes several signers."""
    trust, hours = queries.trust, JOINT_HOURS if hours is None and is_slow else hours
    version, blocks = trust.committee.version, trust.genesis.window_blocks
    if hours is None:
        # A node that lags a little must accept it too.
        blocks -= blocks // 8
    else:
        require(isinstance(hours, int | float) and hours > 0, "valid_hours must be above 0")
        require(version >= 4, _needs_version_4("valid_hours"))
        blocks = max(1, int(min(hours * 3600 / trust.block_s, (LONG_WINDOWS - 1) * blocks)))
    return Draft(
        network=trust.genesis.hash,
        sender=account.id,
        keys=account.keys,
        since=0,
        unpaid_through=account.height,
        last_valid=account.height + blocks,
        after=None if hours is None else account.sent_hash,
        bulk_size=MAX_BULK_PAYMENTS if version >= 3 else 1,
    )


def _needs_version_4(what: str) -> str:
    return f"{what} needs protocol version 4, which is not in force"
