"""Paying, cancelling and looking up agree on a payment's names, in the cases of the Rust client."""

import json
import time
from dataclasses import replace
from datetime import UTC, datetime
from hashlib import sha256

import pytest

from keyturn import Conflict, NodeError, Payment, Reason, Wallet, respelling
from local_network import REPOSITORY, Gone, LocalNetwork

CASES = json.loads((REPOSITORY / "golden/names.json").read_bytes())
RIGHT = "CUSTOMERXXX/7"


def hashed(text):
    return sha256(text.encode()).digest()[:16]


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """Of the last protocol version on which an earlier release can pay. No such network is closed."""
    with LocalNetwork(tmp_path_factory.mktemp("network"), version=6).running() as network:
        yield network


def drafted(client, wallet, shop, text, created=None):
    """A draft under any spelling, such as an earlier release made."""
    draft = client.draft(wallet, [Payment(shop, 5, hashed(text), created=created)], valid_hours=1)
    return replace(draft, payments=(draft.payments[0]._replace(reference=text),))


class Made:
    """A case whose first order has had its outcome."""

    def __init__(self, client, wallet, shop, case):
        self.client, self.wallet, self.shop, self.case = client, wallet, shop, case
        self.name, self.is_paid = case["again"], case["order"] == "pay"
        is_dated = case["account"] == "dated" and case["order"] != "issue"
        self.created = datetime.now(UTC) if is_dated else None
        if self.is_paid:
            draft = drafted(client, wallet, shop, self.name, self.created)
            self.cancellation = client.sign_draft(client.draft_cancel(draft), wallet)
        self.order, self.withdrawals = self.send(hashed(case["first"])).order, []

    def send(self, name, more=0):
        client, wallet, created = self.client, self.wallet, self.created
        amount = more + (1_000_000 if self.case["order"] == "overdraft" else 5)
        if self.case["order"] == "issue":
            return client.issue(wallet, amount, name)
        if self.case["order"] == "hold":
            return client.hold(wallet, self.shop, amount, name, created=created, seconds=1500)
        return client.pay(wallet, self.shop, amount, name, created=created)

    def is_met_by_each_route(self):
        client, wallet, name = self.client, self.wallet, self.name
        assert self.send(name).order == self.order, self.case
        with pytest.raises(Conflict) as conflict:
            self.send(name, more=1)
        assert conflict.value.first.order == self.order, self.case
        first, *later = client.look_up(wallet.account, name)
        assert first.order == self.order, self.case
        assert [it.reason for it in later] in ([], self.withdrawals), self.case
        if self.is_paid:
            rows = [Payment(self.shop, 5, name, created=self.created)]
            assert client.pay_many(wallet, rows)[0].order == self.order, self.case
            assert client.pay_atomically(wallet, rows)[0].order == self.order, self.case
            assert client.draft(wallet, rows).payments == (), self.case
            with pytest.raises(Conflict) as conflict:
                client.cancel(wallet, name, self.created)
            assert conflict.value.first.order == self.order, self.case
            self.withdrawals = [Reason.CANCELLED]

    def is_not_withdrawn(self):
        (result,) = self.client.submit_draft(self.cancellation)
        assert result.first.order == self.order, self.case
        assert self.send(self.name).order == self.order, self.case
        found = self.client.look_up(self.wallet.account, self.name)
        assert [it.order for it in found if it.settled] == [self.order], self.case


@pytest.mark.parametrize("entries", [100, 0], ids=["in the statement", "by their hashes"])
@pytest.mark.parametrize("kind", ["lasting", "dated"])
def test_every_route_sees_the_same_names(tmp_path, monkeypatch, kind, entries):
    monkeypatch.setattr(respelling, "_ENTRIES_A_NAME", entries)
    (directory := tmp_path / "own").mkdir()
    network = LocalNetwork(directory, "--validators=1", version=6, window_blocks=60)
    with network.running(), network.client() as client:
        funder, shop = (Wallet.load_test(directory / "net", it) for it in (0, 1))
        Wallet.create(tmp_path / "bank", "classical", dated=kind == "dated")
        assert client.open(funder, tmp_path / "bank", 1000, "OPEN").settled
        bank = Wallet.load(tmp_path / "bank")
        network.enact("--asset=EUR", "--decimals=2", f"--issuer={bank.account.hex()}")
        made = []
        for case in (it for it in CASES if it["account"] == kind):
            made.append(Made(client, bank, shop.account, case))
            made[-1].is_met_by_each_route()
        # A dated account's floor then has them all.
        end = client.tip().height + network.genesis.window_blocks
        while client.tip().height <= end:
            time.sleep(0.1)
        for it in made:
            it.is_met_by_each_route()
            if it.is_paid:
                it.is_not_withdrawn()
        assert client.account(bank.account).balance == 970


@pytest.mark.parametrize("kind", ["bank", "dated"])
def test_a_misspelt_text_withdraws_its_old_draft_and_its_right_spelling(
    client, shop, request, kind
):
    wallet = request.getfixturevalue(kind)
    created = datetime.now(UTC) if kind == "dated" else None
    before = client.account(wallet.account).balance
    drafts = [drafted(client, wallet, shop, it, created) for it in ("Customer/7", RIGHT)]
    signed = [client.sign_draft(it, wallet) for it in drafts]
    for _ in range(2):
        assert client.cancel(wallet, "Customer/7", created).reason is Reason.CANCELLED
    for draft in signed:
        # These are the bare orders, which any program can send.
        require_withdrawn(client, draft)
    assert client.account(wallet.account).balance == before


def require_withdrawn(client, draft):
    with pytest.raises(Conflict) as conflict:
        client.submit(draft.transfers()[0])
    assert conflict.value.cancelled


@pytest.mark.parametrize("kind", ["bank", "dated"])
def test_an_old_draft_is_withdrawn_though_its_right_spelling_is_paid(client, shop, request, kind):
    wallet = request.getfixturevalue(kind)
    created = datetime.now(UTC) if kind == "dated" else None
    draft = client.sign_draft(drafted(client, wallet, shop, "Customer/7", created), wallet)
    paid = client.pay(wallet, shop, 5, RIGHT, created=created)
    for _ in range(2):
        with pytest.raises(Conflict) as conflict:
            client.cancel(wallet, "Customer/7", created)
        assert conflict.value.first.order == paid.order
    require_withdrawn(client, draft)


@pytest.mark.parametrize("name", [RIGHT, "INV-1"])
def test_a_dated_draft_is_withdrawn_though_its_other_names_are_pruned(
    network, client, dated, shop, name
):
    created = datetime.now(UTC)
    first = client.pay(dated, shop, 5, "FIRST", created=created)
    draft = client.sign_draft(drafted(client, dated, shop, name, created), dated)
    with (
        network.client(remember=False, transport=Gone(first.height + 1)) as other,
        pytest.raises(NodeError, match=r"^pruned.*can take effect any more"),
    ):
        other.cancel(dated, name, created)
    require_withdrawn(client, draft)
