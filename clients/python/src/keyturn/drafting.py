"""Makes drafts of what is still unpaid, and checks those of others against the chain."""

import logging
import secrets
from collections.abc import Sequence
from dataclasses import replace
from math import inf
from pathlib import Path

from .approving import require_todays_form
from .drafts import Draft, GrantPath, KeyChange, KeyClaim
from .encoding import encode
from .errors import AlteredDraft, NodeError, OrdersPruned, Voided, require
from .grants import claim, read_grants
from .intents import check_intents
from .lines import Line
from .live import live_account
from .owners import Joint, Owner, strength_of
from .queries import Queries
from .reader import Account, Reader, VerifiedReceipt
from .receivers import require_covered, require_known
from .replaced import check_fit, check_new_power, check_no_former_holder
from .searching import Search
from .sent_history import fetch_proved_state, fresh_reference
from .signer import check_can_receive
from .transfers import LONG_WINDOWS, MAX_BULK_PAYMENTS, Open, Pay

# How long the holders of a joint account have to sign, unless the draft says otherwise.
JOINT_HOURS = 24

_log = logging.getLogger("keyturn")


def draft_payments(
    queries: Queries, search: Search, sender: bytes, lines: Sequence[Line], hours: float | None
) -> Draft:
    """Refuses a list that would meet a rejection, since that uses up its reference."""
    check_intents(sender, intents := [line.intent for line in lines])
    account = live_account(queries, sender)
    draft = _empty_draft(queries, account, hours, isinstance(account.keys, Joint))
    results, left, _ = search.sort_past_pruned(account, intents)
    shown, left = search.ask_nodes(account, left)
    misspelt, left = search.refuse_misspelt(account, left)
    results, unused, unpaid = results | shown | misspelt, {intent.reference for intent in left}, []
    for line, intent in zip(lines, intents, strict=True):
        result = results.get(intent.reference)
        if intent.reference in unused:
            unpaid.append(line)
        elif isinstance(result, VerifiedReceipt):
            cause = f"was rejected before as {result.reason.name}" if result.reason else ""
            require(result.settled, f"{line.name} {cause}; give it a new reference")
        elif result is not None:
            result.add_note(f"It is {line.name} so correct or drop that.")
            raise result
    _require_no_rejection(queries, account, unpaid)
    return _with_evidence(queries, account, replace(draft, payments=tuple(unpaid)))


def draft_order(
    queries: Queries, search: Search, sender: bytes, lines: Sequence[Line], atomic: bool = False
) -> Draft:
    """One order: a line that has an act, or an atomic bulk."""
    check_intents(sender, [line.intent for line in lines])
    account = live_account(queries, sender)
    for line in lines:
        if isinstance(line.act, Open):
            check_can_receive(line.act.keys, queries.trust.committee.version)
            check_new_power(queries, account, line.act)
    _require_not_frozen(queries, account)
    draft = _empty_draft(queries, account, None, isinstance(account.keys, Joint))
    draft = replace(draft, payments=tuple(lines), atomic=atomic)
    require(bool(lines), "an atomic bulk needs 1 to 256 members")
    encode(draft.orders[0])
    _require_unpaid(search, draft, account)
    require(not search.refuse_misspelt(account, draft.intents)[0], "a reference has had an outcome")
    return _with_evidence(queries, account, draft)


def _with_evidence(queries: Queries, account: Account, draft: Draft) -> Draft:
    """Adds what a signer with no node needs."""
    if not draft.payments:
        return draft
    if (proof := fetch_proved_state(queries, account.id)) is None:
        _log.warning("the draft's proof is too long: it must be signed with Client.sign_draft")
    return replace(draft, proof=proof)


def draft_move(queries: Queries, sender: bytes, payment: Pay, hours: float | None) -> Draft:
    """One payment under a reference that cannot have been used, so it needs no search."""
    encode(payment)
    account = live_account(queries, sender)
    require(not account.dated, "a dated account needs no search; use Client.draft")
    draft = _empty_draft(queries, account, hours, is_slow=True)
    line = Line(payment.receiver, payment.amount, fresh_reference(account.sent.hash).hex(), 1)
    _require_no_rejection(queries, account, [line])
    return _with_evidence(queries, account, replace(draft, payments=(line,)))


def draft_cancel(queries: Queries, draft: Draft) -> Draft:
    """It lasts as long as an order can, and so outlasts the draft that it withdraws."""
    require(draft.network == queries.trust.genesis.hash, "the draft is for another network")
    # The log lacks what an earlier draft has paid, so a cancellation of that would succeed.
    require(draft.long, "only a draft of protocol version 5 can be withdrawn")
    lines = tuple(line._replace(act=None) for line in draft.payments)
    if (change := draft.rekey or draft.claim) is not None:
        lines = (Line(draft.sender, 0, change.reference.hex(), 1),)
    empty = _empty_draft(queries, live_account(queries, draft.sender), inf, is_slow=True)
    return replace(empty, payments=lines, cancels=True)


def draft_rekey(
    queries: Queries,
    sender: bytes,
    keys: Owner,
    hours: float | None,
    grants: str | Path | None,
    never_held: bool,
) -> Draft:
    account = live_account(queries, sender)
    check_fit(queries, account, keys, is_claim=grants is not None)
    check_can_receive(keys, queries.trust.committee.version)
    problem = "an account is as strong as its weakest holder, and may not get weaker"
    retired = queries.trust.committee.retired
    require(strength_of(keys, retired) >= strength_of(account.keys, retired), problem)
    check_no_former_holder(queries, account, keys, never_held)
    draft = _empty_draft(queries, account, hours, is_slow=True)
    if grants is None:
        _require_not_frozen(queries, account)
        return replace(draft, rekey=KeyChange(secrets.token_bytes(16), keys))
    action = claim(read_grants(grants), sender, keys)
    grant = GrantPath(action.position, action.path)
    return replace(draft, keys=keys, claim=KeyClaim(secrets.token_bytes(16), grant))


def check_draft(queries: Queries, search: Search, draft: Draft) -> Account:
    """Raises unless the draft can take effect now, and would repeat no payment."""
    genesis = queries.trust.genesis
    require(draft.network == genesis.hash, "the draft is for another network")
    # A node that has not reached the drafter's state knows nothing of the draft.
    account = live_account(queries, draft.sender, at_least=draft.unpaid_through)
    require_todays_form(draft)
    if draft.payments and not draft.cancels:
        _require_unpaid(search, draft, account)
    if draft.last_valid <= account.height:
        raise Voided(f"the draft expired at height {draft.last_valid}; draft it again")
    require_keys(draft, account)
    if draft.new_keys is not None:
        check_fit(queries, account, draft.new_keys, is_claim=draft.claim is not None)
    if draft.opening is not None:
        check_new_power(queries, account, draft.opening)
    life = genesis.window_blocks * LONG_WINDOWS
    blocks = draft.last_valid - account.height
    require(blocks <= life, f"the draft is dated ahead: it would wait for {blocks - life} blocks")
    return account


def _require_unpaid(search: Search, draft: Draft, account: Account) -> None:
    check_intents(draft.sender, draft.intents)
    try:
        paid, left = search.sort(account, draft.intents)
    except OrdersPruned:
        if draft.is_fresh_after(account.sent.hash):
            return
        raise
    paid |= search.ask_nodes(account, left)[0]
    for line, reference in zip(draft.payments, draft.references, strict=True):
        count = f"{len(paid)} of its references have had an outcome"
        require(reference not in paid, f"{count}, and {line.name} is the first")


def _require_no_rejection(queries: Queries, account: Account, lines: Sequence[Line]) -> None:
    if lines:
        _require_not_frozen(queries, account)
    require_covered(account, [Pay(line.receiver, line.amount) for line in lines])
    for line in lines:
        require(line.amount > 0, f"payment {line.line}, {line.reference!r}, has no amount")
    require_known(queries, {line.receiver for line in lines})


def require_keys(draft: Draft, account: Account) -> None:
    if draft.claim is None and draft.keys != account.keys:
        raise AlteredDraft("the draft names other keys or holders than the account has now")


def _require_not_frozen(queries: Queries, account: Account) -> None:
    """A freeze has no proof, so it counts only if most nodes say so and none denies it."""

    def ask(reader: Reader) -> None:
        if reader.account(account.id).frozen:
            raise NodeError("frozen", "the account is frozen, and must first claim new keys")

    if account.frozen:
        queries.ask(ask)


def _empty_draft(queries: Queries, account: Account, hours: float | None, is_slow: bool) -> Draft:
    """`is_slow` if it takes several signers."""
    trust, hours = queries.trust, JOINT_HOURS if hours is None and is_slow else hours
    blocks = trust.genesis.window_blocks
    if hours is None:
        # A node that lags a little must accept it too.
        blocks -= blocks // 8
    else:
        require(isinstance(hours, int | float) and hours > 0, "valid_hours must be above 0")
        blocks = max(1, int(min(hours * 3600 / trust.block_s, (LONG_WINDOWS - 1) * blocks)))
    return Draft(
        network=trust.genesis.hash,
        sender=account.id,
        keys=account.keys,
        unpaid_through=account.height,
        last_valid=account.height + blocks,
        long=True,
        bulk_size=MAX_BULK_PAYMENTS,
    )
