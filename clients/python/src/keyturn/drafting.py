"""Makes drafts of what is still unpaid, and checks those of others against the chain."""

import logging
import secrets
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from .approving import Approval
from .attempts import Attempts
from .drafts import Draft, GrantPath, KeyChange, KeyClaim, Line
from .encoding import encode
from .errors import AlteredDraft, Invalid, NodeError, OrdersPruned, Voided, require
from .grants import claim, read_grants
from .lacking import Listing
from .owners import Joint, Owner
from .queries import Queries
from .reader import Account, Reader
from .receivers import require_covered, require_known
from .replaced import check_unreplaced
from .searching import Intent, Search, Unpaid, check_intents, require_awake
from .sending import Conflict
from .sent import SentOrder, hash_after
from .sent_history import fetch_history, fetch_proved_history, fresh_reference
from .signer import check_can_receive
from .transfers import LONG_WINDOWS, MAX_BULK_PAYMENTS, Pay

# How long the holders of a joint account have to sign, unless the draft says otherwise.
JOINT_HOURS = 24

_log = logging.getLogger("keyturn")


def draft_payments(
    queries: Queries, search: Search, sender: bytes, lines: Sequence[Line], hours: float | None
) -> Draft:
    """Refuses a list that would meet a rejection, since that voids the rest of a long draft."""
    intents, account = intents_of(sender, lines), search.newest_account()
    draft = _empty_draft(queries, account, hours, isinstance(account.keys, Joint))
    results, left, _ = search.sort_past_pruned(account, intents)
    unused, unpaid = {intent.references[0] for intent in left.intents}, []
    for line, intent in zip(lines, intents, strict=True):
        result = results.get(intent.references[0])
        if intent.references[0] in unused:
            unpaid.append(line)
        elif isinstance(result, Conflict):
            result.add_note(f"It is payment {line.line}, {line.reference!r}. Correct or drop it.")
            raise result
        elif result is not None and result.reason is not None:
            cause = f"was rejected before as {result.reason.name}; give it a new reference"
            raise Invalid(f"payment {line.line}, {line.reference!r}, {cause}")
    _require_no_rejection(queries, account, unpaid)
    return _with_history(queries, account, replace(draft, payments=tuple(unpaid)))


def _with_history(queries: Queries, account: Account, draft: Draft) -> Draft:
    if not draft.payments:
        return draft
    if draft.after is not None:
        draft = replace(draft, history=fetch_history(queries, account))
    elif proved := fetch_proved_history(queries, account.id):
        draft = replace(draft, history=proved[0], proof=proved[1])
    if draft.history is None:
        cost = "it must be signed with Client.sign_draft"
        _log.warning("the draft lacks the account's orders, which are pruned or too many: %s", cost)
    return draft


def draft_move(queries: Queries, sender: bytes, payment: Pay, hours: float | None) -> Draft:
    """One payment under a reference that cannot have been used, so it needs no search."""
    encode(payment)
    account, has_long_orders = queries.account(sender), queries.trust.committee.version >= 4
    draft = _empty_draft(queries, account, hours, is_slow=has_long_orders)
    reference = fresh_reference(draft.after) if draft.after else secrets.token_bytes(16)
    line = Line(payment.receiver, payment.amount, reference.hex(), 1)
    _require_no_rejection(queries, account, [line])
    draft = replace(draft, payments=(line,))
    return draft if draft.after else _with_history(queries, account, draft)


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
        _require_not_frozen(queries, account)
        return replace(draft, rekey=KeyChange(secrets.token_bytes(16), keys))
    action = claim(read_grants(grants), sender, keys)
    grant = GrantPath(action.position, action.path)
    return replace(draft, keys=keys, claim=KeyClaim(secrets.token_bytes(16), grant))


def check_draft(queries: Queries, search: Search, draft: Draft) -> Unpaid:
    """Raises unless the draft can take effect now, and none of its payments has had an outcome."""
    genesis = queries.trust.genesis
    require(draft.network == genesis.hash, "the draft is for another network")
    # A node that has not reached the drafter's state knows nothing of the draft.
    account = search.newest_account(at_least=draft.unpaid_through)
    unpaid = _require_unpaid(search, draft, account)
    if draft.after is not None and draft.after != account.sent_hash:
        if orders_since_drafting(queries, draft, account) is None:
            raise undecided()
        raise Voided("another order of the account came before the draft; draft it again")
    if draft.last_valid <= account.height:
        raise Voided(f"the draft expired at height {draft.last_valid}; draft it again")
    require_keys(draft, account)
    if draft.new_keys is not None:
        check_unreplaced(queries, draft.new_keys)
    life = genesis.window_blocks * (1 if draft.after is None else LONG_WINDOWS)
    blocks = draft.last_valid - account.height
    require(blocks <= life, f"the draft is dated ahead: it would wait for {blocks - life} blocks")
    return unpaid


def approve_online(draft: Draft, unpaid: Unpaid, attempts: Attempts) -> Approval:
    if not isinstance(draft.keys, Joint):
        require_awake(unpaid.last_attempt(attempts), unpaid.account.height)
    return Approval()


def orders_since_drafting(
    queries: Queries, draft: Draft, account: Account
) -> list[SentOrder] | None:
    """The orders that lead from a long draft's `after` to the proved hash, if nodes show any."""
    after, first, sent = draft.after, draft.unpaid_through + 1, account.sent
    if after is None or sent is None:
        return None

    def leads(orders: list[SentOrder]) -> bool:
        return hash_after(after, orders) == sent.hash

    if (orders := Listing(queries, account).fetch([], first, leads)) is not None:
        return orders
    with suppress(NodeError):
        pages = queries.pages(account.id, first, sent.height)
        if leads(orders := [order for page in pages for order in page.own_orders()]):
            return orders
    return None


def undecided() -> NodeError:
    problem = (
        "the draft does not follow the account's last order, and no node shows that it is past"
    )
    return NodeError("undecided", f"{problem}. It may still take effect until it expires")


def _require_unpaid(search: Search, draft: Draft, account: Account) -> Unpaid:
    intents = intents_of(draft.sender, draft.payments)
    if not intents:
        return Unpaid(account, intents)
    try:
        paid, unpaid = search.sort(account, intents)
    except OrdersPruned:
        if draft.after == account.sent_hash and draft.proves_unpaid():
            return Unpaid(account, intents)
        raise
    for line, reference in zip(draft.payments, draft.references, strict=True):
        count = f"{len(paid)} of its references have had an outcome"
        require(
            reference not in paid, f"{count}, first that of payment {line.line}, {line.reference!r}"
        )
    return unpaid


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


def intents_of(sender: bytes, lines: Sequence[Line]) -> list[Intent]:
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
        unpaid_through=account.height,
        last_valid=account.height + blocks,
        after=None if hours is None else account.sent_hash,
        bulk_size=MAX_BULK_PAYMENTS if version >= 3 else 1,
    )


def _needs_version_4(what: str) -> str:
    return f"{what} needs protocol version 4, which is not in force"
