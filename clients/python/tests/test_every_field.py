"""Neither client drops a field of a draft or of an account's file."""

import json
from copy import deepcopy
from dataclasses import replace
from datetime import UTC, datetime
from functools import reduce
from operator import getitem

import pytest

from keyturn import Draft, KeyturnError, Payment, Suspension, Wallet
from keyturn.clearing import Accept, Decline, Hold, Issue, Pledge, Redeem, Suspend
from keyturn.details import NO_DETAILS, Details
from keyturn.drafts import GrantPath, KeyClaim
from keyturn.lines import Line
from keyturn.transfers import Open, Pay
from local_network import LocalNetwork

# No signature covers these. They say where a row came from, or help a search or an offline check.
HARMLESS = {"line", "since", "unpaid_through", "proof"}
# A withdrawal moves no money, and keeps these only so that a person knows the payments again.
DESCRIPTIVE = {"to", "amount", "memo"}
HASH = bytes(range(32))
PLEDGE = Pledge(HASH, HASH[:16], HASH[::-1], 5, NO_DETAILS)
ACTS = {
    "issue": Issue(5),
    "redeem": Redeem(5),
    "suspend": Suspend(HASH, Suspension.BOTH),
    "hold": Hold(HASH, 5, 10, HASH),
    "accept": Accept(PLEDGE),
    "decline": Decline(PLEDGE),
    "dated": Pay(HASH, 5),
}
# By a field that marks a kind of object, those that other objects of that kind have.
FURTHER = {
    "network": {"cancel": True, "after": HASH.hex(), "signatures": ["00000000"]}
    | {"approvals": {"0": ["00000000"]}},
    "line": {"memo": "x", "created_ms": 1, "act": {"action": "issue"}},
    "action": {"blocks": 1, "amount": "1"},
    "id": {"dated": True, "asset": "EUR", "replaced": True},
}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with LocalNetwork(tmp_path_factory.mktemp("net"), "--validators=1").running() as it:
        yield it


def changes(value, path=()):
    """Each place in the JSON value, and each that it could have, with another value for it."""
    if isinstance(value, dict):
        further = next((it for mark, it in FURTHER.items() if mark in value), {})
        for name, added in (further | {"not_before": 1}).items():
            if name not in value:
                yield (*path, name), added
        for name, inner in value.items():
            yield from changes(inner, (*path, name))
    elif isinstance(value, list):
        for place, inner in enumerate(value):
            yield from changes(inner, (*path, place))
    elif isinstance(value, bool):
        yield from ((path, it) for it in (not value, "true"))
    elif isinstance(value, int):
        yield path, 1 if path == ("bulk_size",) else value + 1
    else:
        yield path, "EUR" if value is None else value[:-1] + "12"[value.endswith("1")]


def dropped(file, *readers):
    """For each reader, the names of the fields whose change it does not refuse."""
    assert all(reads() for reads in readers)
    whole, names = json.loads(file.read_text()), [set() for _ in readers]
    for path, value in changes(whole):
        reduce(getitem, path[:-1], changed := deepcopy(whole))[path[-1]] = value
        file.write_text(json.dumps(changed))
        for own, reads in zip(names, readers, strict=True):
            if reads():
                own.add(path[-1])
    return names


def passes(call):
    try:
        call()
    except KeyturnError:
        return False
    return True


def signed_draft(kind, client, bank, shop, other):
    draft = client.draft(bank, [Payment(shop, 5, it, "a memo") for it in "AB"], valid_hours=1)
    signers = [bank]
    if action := (ACTS | {"open": Open(other.keys, 5)}).get(kind):
        details = Details.of(created=datetime.now(UTC) if kind == "dated" else None)
        draft = replace(draft, payments=(Line.of(bank.account, action, "A", 1, details),))
    elif kind == "atomic":
        draft = replace(draft, atomic=True)
    elif kind == "cancel":
        draft = client.draft_cancel(draft)
    elif kind == "rekey":
        draft, signers = client.draft_rekey(bank, other.keys), [other, bank]
    elif kind == "claim":
        draft = replace(draft, payments=(), claim=KeyClaim(HASH[:16], GrantPath(0, (HASH,))))
    elif kind == "joint":
        joint = Wallet.create_joint(other.directory / "joint", 2, [bank.keys, other.keys])
        draft, signers = replace(draft, keys=joint.keys), [other, bank]
    return reduce(lambda it, wallet: it.sign(wallet, client.genesis), signers, draft)


@pytest.mark.parametrize(
    "kind", ["pay", "joint", "atomic", "cancel", "rekey", "claim", "open", *ACTS]
)
def test_each_field_of_a_draft_is_signed_refused_or_harmless(
    network, client, bank, shop, tmp_path, kind
):
    other, file = Wallet.create(tmp_path / "other", "classical"), tmp_path / "draft"
    signed_draft(kind, client, bank, shop, other).save(file)
    harmless = HARMLESS | (DESCRIPTIVE if kind == "cancel" else set())
    if kind not in ("pay", "joint"):
        harmless.add("bulk_size")
    names = dropped(
        file,
        lambda: passes(lambda: Draft.load(file).describe(network.genesis)),
        lambda: network.attempt("payment", "show", file).returncode == 0,
    )
    assert [it - harmless for it in names] == [set(), set()]


@pytest.mark.parametrize("kind", [{}, {"dated": True, "asset": "USD"}], ids=["plain", "dated"])
def test_each_field_of_an_accounts_file_is_in_its_id_or_refused(
    network, client, bank, tmp_path, kind
):
    file = Wallet.create(tmp_path / "new", "classical", **kind).directory / "account.json"
    opening = ("account", "open", file, "--from=test:0", "--amount=1", "--draft", tmp_path / "out")
    assert dropped(
        file,
        lambda: passes(lambda: client.draft_open(bank, file, 1, "OPEN")),
        lambda: network.attempt(*opening).returncode == 0,
    ) == [set(), set()]
