"""Assets, suspension, holds and atomic bulks, on running nodes."""

import json
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial
from itertools import islice, product
from uuid import UUID

import httpx
import pytest

from keyturn import (
    Conflict,
    Draft,
    Invalid,
    NameTaken,
    NodeError,
    Payment,
    Reason,
    Rejected,
    Suspension,
    TermsFile,
    Unpaid,
    Verifier,
    Wallet,
)
from keyturn.assets import AssetsProof
from keyturn.bodies import Body
from keyturn.encoding import decode, decode_frames, encode
from local_network import Counter, Gone, Meddler, Why, on_open_network, without_index
from test_payments import wait_for


@pytest.fixture(scope="module")
def issuer(network):
    """That of a second asset, USD."""
    wallet = Wallet.create(network.directory / "issuer", "hybrid", asset="USD")
    file = wallet.directory / "account.json"
    network.enact("--asset=USD", "--decimals=2", "--new", f"--issuer={file}")
    with network.client(remember=False) as client:
        wait_for(client, client.tip().height + 2)
    return wallet


@pytest.fixture
def dollars(client, issuer, tmp_path):
    """Opens an account with so many newly issued dollars."""

    def opened(name, amount):
        wallet = Wallet.create(tmp_path / name, "classical", asset="USD")
        assert client.issue(issuer, amount, f"ISSUE-{wallet.account.hex()}").settled
        assert client.open(issuer, wallet.directory, amount, f"OPEN-{wallet.account.hex()}").settled
        return wallet

    return opened


def draw(network, settler, *legs):
    """Each leg names its payer and its receiver by their wallets."""
    rows = [(payer.account, receiver.account, amount) for payer, receiver, amount in legs]
    return TermsFile.draw(network.genesis, "CYCLE", settler.account, rows)


def state(network, client, terms):
    """That of the whole and then of each leg, once the command line has said the same."""
    terms.save(file := network.directory / f"{terms.digest.hex()}.json")
    said, own = (
        json.loads(network.attempt("terms", "check", file).stdout),
        client.check_terms(terms),
    )
    assert (said["digest"], said["state"]) == (terms.digest.hex(), own.state)
    assert tuple(it["state"] for it in said["legs"]) == own.legs
    assert [it["reference"] for it in said["legs"]] == [it and it.hex() for it in own.references]
    return [own.state, *own.legs]


def money(client, *wallets):
    """Each one's balance and held money, once every line of its statement has reconciled."""
    for wallet in wallets:
        balance = 0
        for entry in client.statement(wallet.account).entries:
            assert (balance := balance + entry.change) == entry.balance
    return [(it.balance, it.held) for it in (client.account(it.account) for it in wallets)]


def check_body(network, receipt):
    query = f"/v1/archive/bodies?from={receipt.height}&to={receipt.height}"
    body = decode_frames(Body, network.observe(query).raise_for_status().content)[0]
    body.contents().check(receipt.header)


def test_an_issuer_funds_suspends_and_redeems(network, client, issuer, dollars, bank):
    before = client.assets()[1].supply
    one, other = dollars("one", 500), dollars("other", 100)
    assert client.issue(one, 5, "FORGED").reason is Reason.NOT_THE_ISSUER
    assert client.pay(one, bank.account, 5, "ABROAD").reason is Reason.WRONG_ASSET

    client.speak_for(other)
    assert client.suspend(issuer, other.account, "SANCTION").settled
    assert client.account(other.account).suspension is Suspension.BOTH
    assert client.pay(one, other.account, 5, "IN").reason is Reason.RECEIVER_SUSPENDED
    with pytest.raises(NodeError, match="suspended"):
        client.pay(other, issuer.account, 60, "SANCTION")
    assert client.reinstate(issuer, other.account, "LIFTED").settled
    # The issuer's order shows in this account's statement, but uses none of its references.
    assert client.look_up(other.account, "SANCTION") == []
    assert client.pay(other, issuer.account, 60, "SANCTION").settled

    first, again = (client.redeem(issuer, 60, "BACK") for _ in range(2))
    assert (first.settled, again, again.earlier) == (True, first, True)
    usd = client.assets()[client.account(one.account).asset]
    assert (usd.terms.code, usd.terms.issuer, usd.supply) == ("USD", issuer.account, before + 540)
    assert money(client, one, other, issuer) == [(500, 0), (40, 0), (0, 0)]

    def inflate(request, answer):
        if request.url.path in ("/v1/supply", "/v1/assets"):
            proof = decode(AssetsProof, bytes.fromhex(answer["proof"]))
            assets = (proof.assets[0], replace(usd, supply=1))
            answer["proof"] = encode(replace(proof, assets=assets)).hex()
        return answer

    with (
        network.client(transport=Meddler(inflate)) as deceived,
        pytest.raises(NodeError, match="not the state's"),
    ):
        deceived.assets()


def test_a_hold_ends_once_and_only_its_acceptance_verifies_as_paid(network, client, bank, tmp_path):
    shop = Wallet.create(tmp_path / "shop", "classical", dated=True)
    client.open(bank, shop.directory, 1, "OPEN")
    taken, refused = (client.hold(bank, shop.account, 100, it, seconds=600) for it in ("A", "B"))
    assert (taken.hold, taken.settled, taken.reason) == (Unpaid.HELD, False, None)
    assert client.hold(bank, shop.account, 100, "A", seconds=600).earlier
    assert (client.hold_state(taken.order.id).state, money(client, bank)) == ("held", [(799, 200)])

    with network.client(transport=Gone(receipts=True)) as pruned:
        assert pruned.accept_hold(shop, taken.order.id).state == "accepted"
    accepted = client.accept_hold(shop, taken.order.id)
    again = client.hold(bank, shop.account, 100, "A", seconds=600)
    assert (again, again.settled, again.hold, again.earlier) == (accepted.end, True, None, True)
    declined = client.decline_hold(shop, refused.order.id)
    assert client.decline_hold(shop, taken.order.id) == accepted
    assert client.accept_hold(shop, refused.order.id) == declined
    lapsed = client.hold(bank, shop.account, 7, "C", "rent", seconds=1).order.id
    wait_for(client, client.hold_state(lapsed).until)
    expired = client.accept_hold(shop, lapsed)
    with pytest.raises(Rejected, match="expired"):
        client.hold(bank, shop.account, 7, "C", "rent", seconds=1)
    assert expired.end.memo == b"rent"
    assert [it.state for it in (accepted, declined, expired)] == ["accepted", "declined", "expired"]
    assert money(client, bank, shop) == [(899, 0), (101, 0)]
    incoming = client.follow(shop.account)
    assert [next(incoming).entry.amount for _ in range(2)] == [1, 100]
    news = [*islice(client.follow(shop.account, holds=True), 7)]
    held = [it.entry.transfer for it in news if it.entry.outcome.hold is Unpaid.HELD]
    assert held == [taken.order.id, refused.order.id, lapsed]
    assert [it.entry.amount for it in news if it.entry.outcome.settled] == [1, 100]
    assert [news[at].entry.outcome.hold for at in (4, 6)] == [Unpaid.DECLINED, Unpaid.EXPIRED]
    assert next(client.follow(shop.account, news[1].cursor, holds=True)) == news[2]
    check_body(network, expired.end)

    verify = Verifier(network.genesis).verify
    verify(accepted.end.proof, sender=bank.account, reference="A", to=shop.account, amount=100)
    with pytest.raises(Invalid, match="reference"):
        verify(accepted.end.proof, reference=accepted.end.order.reference)
    for unpaid in (taken, declined.end, expired.end):
        with pytest.raises(Rejected, match="nobody was paid"):
            verify(unpaid.proof, to=shop.account)
        with pytest.raises(Rejected):
            client.receipt(unpaid.order.id)
    back = client.hold(shop, bank.account, 1, "D", created=datetime.now(UTC), seconds=600)
    assert client.decline_hold(bank, back.order.id).state == "declined"
    wait_for(client, back.height + client.genesis.window_blocks + 1)
    with without_index():
        twin = client.hold(shop, bank.account, 1, "D", created=datetime.now(UTC), seconds=600)
    assert client.accept_hold(bank, back.order.id).state == "declined"
    assert client.hold_state(twin.order.id).state == "held"


@on_open_network(Why.TERMS_CHECK)
def test_a_netting_cycle_settles_whole_or_not_at_all(network, client, bank, tmp_path):
    late, creditor, house = (network.fund(tmp_path / it) for it in ("late", "creditor", "house"))
    terms = draw(network, house, (house, creditor, 1500), (bank, house, 700), (late, house, 800))
    with pytest.raises(Invalid, match="no such hold"):
        client.hold_terms(bank, terms, seconds=600, leg=2)
    held = client.hold_terms(bank, terms, seconds=600)
    assert state(network, client, terms) == ["waiting", "held", "missing", None]
    with pytest.raises(Rejected, match="wrong_terms"):
        client.accept_hold(house, held.order.id)

    failed = client.settle(house, terms)
    reasons = [Reason.BULK_FAILED, Reason.NO_SUCH_HOLD, Reason.BULK_FAILED]
    assert [it.reason for it in failed] == reasons
    assert money(client, bank, creditor, house) == [(300, 700), (1000, 0), (1000, 0)]

    client.hold_terms(late, terms, seconds=600)
    assert state(network, client, terms) == ["ready", "held", "held", None]
    assert client.settle(house, terms) == failed
    for out_of_turn in (0, 3):
        with pytest.raises(Invalid, match="attempt 2; send that"):
            client.settle(house, terms, out_of_turn)
    settled, *again = (client.settle(house, terms, it) for it in (2, 2, 1, 9))
    assert state(network, client, terms) == ["settled", "accepted", "accepted", None]
    assert ([it.settled for it in settled], again) == ([True] * 3, [settled] * 3)
    assert money(client, bank, late, creditor, house) == [(300, 0), (200, 0), (2500, 0), (1000, 0)]
    check_body(network, settled[0])


@on_open_network(Why.TERMS_CHECK)
def test_two_assets_change_hands(network, client, bank, dollars, tmp_path):
    seller, buyers, sellers = network.fund(tmp_path / "seller"), dollars("a", 1), dollars("b", 900)
    terms = draw(network, seller, (bank, seller, 500), (sellers, buyers, 540))
    for payer in (bank, sellers):
        client.hold_terms(payer, terms, seconds=600)
    one_sided = replace(terms, legs=terms.legs[:1])
    (half,) = client.settle(seller, one_sided)
    assert half.reason is Reason.WRONG_TERMS
    assert state(network, client, one_sided) == ["failed", "conflict"]
    with pytest.raises(Conflict, match="reference"):
        client.settle(seller, terms)
    assert all(it.settled for it in client.settle(seller, terms, 2))
    assert money(client, bank, seller, buyers, sellers) == [(500, 0), (1500, 0), (541, 0), (360, 0)]


@pytest.mark.parametrize("is_bound", [True, False])
@on_open_network(Why.TERMS_CHECK)
def test_changed_terms_under_a_settled_name_are_not_called_settled_and_pay_nothing(
    network, client, bank, tmp_path, is_bound
):
    other, house = (
        network.fund(tmp_path / "other"),
        Wallet.create(tmp_path / "house", "classical", dated=True),
    )
    client.open(bank, house.directory, 1, "OPEN")
    legs = (bank, house, 300), (other, house, 20), (house, bank, 10)
    terms, shifted = draw(network, house, *legs), draw(network, house, *legs[1:])
    for number, (payer, _, amount) in enumerate(legs[:2], 1):
        if is_bound:
            client.hold_terms(payer, terms, seconds=600)
        else:
            client.hold(payer, house.account, amount, f"CYCLE/{number}", seconds=600)
    client.hold_terms(other, shifted, seconds=600)
    assert state(network, client, terms)[0] == ("ready" if is_bound else "unbound")
    settled = client.settle(house, terms)
    with network.client(transport=Gone(receipts=True)) as pruned:
        assert pruned.settle(house, terms, 2) == settled
        assert state(network, pruned, terms)[0] == "settled"
        for changed in (legs[:1], legs[:2], legs[1:], (*legs, legs[2])):
            changed_terms = draw(network, house, *changed)
            assert state(network, pruned, changed_terms)[0] == "conflict"
            for call, attempt in product(
                (client.settle, pruned.settle, client.draft_settle), (1, 2)
            ):
                with pytest.raises(NameTaken):
                    call(house, changed_terms, attempt)
    assert money(client, bank, other, house) == [(709, 0), (960, 20), (311, 0)]


@pytest.mark.parametrize("name", ["CYCLE/-1", "CYCLE/-2", "CYCLE/1"])
@on_open_network(Why.TERMS_CHECK)
def test_a_settlers_hold_for_other_terms_takes_no_reference_of_its_own_terms(
    network, client, bank, tmp_path, name
):
    house = network.fund(tmp_path / "house")
    other = replace(draw(network, bank, (house, bank, 1)), name=name)
    terms = draw(network, house, (bank, house, 300), (house, bank, 100))
    client.hold_terms(house, other, seconds=600)
    client.hold_terms(bank, terms, seconds=600)
    assert state(network, client, terms)[0] == "ready"
    assert all(it.settled for it in client.settle(house, terms))
    assert state(network, client, terms)[0] == "settled"


@pytest.mark.parametrize("prefix", [b"\xffanswr", b"\xffretrn", b"\xffnotes"])
def test_no_order_takes_a_reference_of_the_messages_between_banks(client, bank, prefix):
    name = prefix + bytes(10)
    rows = [Payment(bank.account, 1, name)]
    for order in (
        partial(client.pay, bank, bank.account, 1, name),
        partial(client.cancel, bank, name),
        partial(client.pay_many, bank, rows),
        partial(client.pay_atomically, bank, rows),
        partial(client.draft, bank, rows),
    ):
        with pytest.raises(Invalid, match="kept for answers, returns and recalls"):
            order()


@on_open_network(Why.TERMS_CHECK)
def test_no_other_order_takes_a_reference_of_an_attempt(network, client, bank, tmp_path):
    house = network.fund(tmp_path / "house")
    terms = draw(network, house, (bank, house, 300), (house, bank, 100))
    client.hold_terms(bank, terms, seconds=600)
    for text in ("CYCLE/1/-1", "CYCLE/1/-2"):
        assert client.pay(house, bank.account, 1, text).settled
    assert state(network, client, terms)[0] == "ready"
    draft = client.draft(house, [Payment(bank.account, 1, "EDITED")]).to_text()
    for _, kept in terms.bulk(1):
        with pytest.raises(Invalid, match="kept for the settlement of terms"):
            Draft.from_text(draft.replace("EDITED", kept.hex())).sign(house, network.genesis)
        for name in (kept, kept.hex(), UUID(bytes=kept)):
            rows = [Payment(bank.account, 1, name)]
            for order in (
                partial(client.pay, house, bank.account, 1, name),
                partial(client.hold, house, bank.account, 1, name, seconds=600),
                partial(client.issue, house, 1, name),
                partial(client.cancel, house, name),
                partial(client.pay_many, house, rows),
                partial(client.pay_atomically, house, rows),
                partial(client.draft, house, rows),
                partial(client.draft_pay_atomically, house, rows),
            ):
                with pytest.raises(Invalid, match="kept for the settlement of terms"):
                    order()
    assert all(it.settled for it in client.settle(house, terms))
    assert state(network, client, terms)[0] == "settled"
    for party in (bank, house):
        stated = {it.reference for it in client.statement(party.account).entries}
        assert stated.issuperset(client.check_terms(terms).references)


def test_a_dated_settler_withdraws_a_drafted_attempt_and_sends_the_next(
    network, client, bank, tmp_path
):
    house = Wallet.create(tmp_path / "house", "classical", dated=True)
    client.open(bank, house.directory, 1, "OPEN")
    terms = draw(network, house, (bank, house, 300), (house, bank, 100))
    client.hold_terms(bank, terms, seconds=600)
    withdrawal = client.draft_cancel(client.draft_settle(house, terms))
    client.submit_draft(client.sign_draft(withdrawal, house))
    assert all(it.settled for it in client.settle(house, terms, 2))


@on_open_network(Why.TERMS_CHECK)
def test_a_check_of_terms_finds_holds_whose_blocks_are_pruned(network, client, bank, tmp_path):
    house = network.fund(tmp_path / "house")
    terms = draw(network, house, *((bank, house, it) for it in (300, 5000, 1, 2)))
    for leg in (1, 2):
        client.hold_terms(bank, terms, seconds=600, leg=leg)
    client.cancel(bank, "CYCLE/3")
    client.pay(bank, house.account, 2, "CYCLE/4")
    expected = ["failed", "held", "rejected", "rejected", "conflict"]
    for receipts in (False, True):
        with network.client(transport=Gone(receipts=receipts)) as pruned:
            assert state(network, pruned, terms) == expected


@on_open_network(Why.TERMS_CHECK)
def test_a_check_of_terms_names_a_defaulter_whose_statement_is_pruned(
    network, client, bank, tmp_path
):
    house = network.fund(tmp_path / "house")
    client.pay(bank, house.account, 1, "EARLIER")
    with network.client(transport=Gone()) as pruned:
        assert pruned.check_terms(draw(network, house, (bank, house, 300))).state == "waiting"


class LogHider(Gone):
    def handle_request(self, request):
        if request.url.path.endswith("/entry"):
            return httpx.Response(404, json={"error": {"code": "not_found", "message": "none"}})
        return super().handle_request(request)


@on_open_network(Why.TERMS_CHECK)
def test_a_check_at_pruned_nodes_says_what_the_state_proves_and_no_more(
    network, client, bank, tmp_path
):
    other, house = (network.fund(tmp_path / it) for it in ("other", "house"))
    settled = draw(network, house, (bank, house, 7), (other, house, 7))
    terms, busy = (replace(settled, name=it) for it in ("OPEN", "BUSY"))
    for payer in (bank, other):
        client.hold_terms(payer, settled, seconds=600)
    client.settle(house, settled)

    def check(terms, nodes=Gone):
        with network.client(transport=nodes(receipts=True)) as pruned:
            found = pruned.check_terms(terms)
        return [found.state, *found.legs]

    assert (check(settled)[0], check(settled, LogHider)) == ("settled", ["unproved"] * 3)
    assert check(terms) == ["unproved"] * 3
    client.hold_terms(bank, terms, seconds=600)
    assert check(terms) == ["waiting", "held", "missing"]
    client.decline_hold(house, client.hold_terms(other, terms, seconds=600).order.id)
    assert check(terms) == ["failed", "held", "ended"]
    client.hold_terms(other, busy, seconds=600)
    assert check(busy) == ["unproved", "unproved", "held"]


@on_open_network(Why.TERMS_CHECK)
def test_terms_that_settle_during_a_check_at_pruned_nodes_are_not_called_failed(
    network, client, bank, tmp_path
):
    other, house = (network.fund(tmp_path / it) for it in ("other", "house"))
    terms = draw(network, house, (bank, house, 7), (other, house, 7))
    _, second = (client.hold_terms(it, terms, seconds=600).order.id for it in (bank, other))

    class Settling(Gone):
        def handle_request(self, request):
            if request.url.path == f"/v1/holds/{second.hex()}":
                client.settle(house, terms)
                return httpx.Response(404, json={"error": {"code": "not_found", "message": "none"}})
            return super().handle_request(request)

    with network.client(transport=Settling(receipts=True)) as pruned:
        assert pruned.check_terms(terms).state == "unproved"


@on_open_network(Why.TERMS_CHECK)
def test_a_check_of_terms_names_what_blocks_them(network, client, issuer, dollars, bank):
    payer, house = dollars("payer", 5), dollars("house", 1)
    terms = draw(network, house, (payer, house, 5), (house, payer, 7), (house, payer, 1))
    client.hold_terms(payer, terms, seconds=600)
    client.suspend(issuer, payer.account, "BLOCK", Suspension.DEBITS)
    assert state(network, client, terms) == ["blocked", "suspended", "unfunded", None]
    abroad = draw(network, house, (bank, bank, 5000), (bank, house, 1))
    assert client.hold_terms(bank, abroad, seconds=600, leg=1).reason is Reason.INSUFFICIENT_FUNDS
    assert state(network, client, abroad) == ["failed", "rejected", "wrong_asset"]


def test_terms_that_cannot_settle_are_not_drawn_up(network, bank):
    a, b = bytes(32), bank.account
    for name, legs in [
        (" ", [(a, b, 1)]),
        ("A", []),
        ("A", [(b, a, 1)]),
        ("A", [(a, b, 1)] * 257),
        ("A", [(a, b.hex(), 1)]),
        *(("A", [(a, b, it)]) for it in (0, -1, 2.5, 2**64)),
    ]:
        with pytest.raises(Invalid):
            TermsFile.draw(network.genesis, name, b, legs)
    with pytest.raises(Invalid, match="name another file"):
        TermsFile.draw(network.genesis, "A", b, [(a, b, 1)]).save(bank.directory / "account.json")


def test_an_atomic_list_is_paid_whole_or_not_at_all(network, client, observer, bank, tmp_path):
    shop = network.fund(tmp_path / "shop")

    def rows(name, *amounts):
        return [Payment(shop.account, it, f"{name}-{it}", name) for it in amounts]

    failed = client.pay_atomically(bank, rows("A", 1, 1000))
    assert [it.reason for it in failed] == [Reason.BULK_UNFUNDED] * 2
    paid, again = (client.pay_atomically(bank, rows("B", 1, 2)) for _ in range(2))
    assert ([(it.settled, it.memo) for it in paid], again) == ([(True, b"B")] * 2, paid)
    with pytest.raises((Conflict, NodeError), match="reference"):
        client.pay_atomically(bank, rows("A", 1, 2))
    with pytest.raises(Conflict) as mixed:
        client.pay_atomically(bank, rows("A", 1) + rows("B", 1))
    assert mixed.value.first == paid[0]
    for call, count in product((client.pay_atomically, client.draft_pay_atomically), (0, 257)):
        with pytest.raises(Invalid):
            call(bank, rows("C", *range(1, count + 1)))
    to_command_line(network, bank, client.draft_pay_atomically(bank, rows("D", 10, 20)))
    assert money(observer, bank, shop) == [(967, 0), (1033, 0)]


@on_open_network(Why.JOINT_WALLET)
def test_joint_accounts_hold_and_settle_terms_by_drafts(network, client, bank, tmp_path):
    holders = [Wallet.create(tmp_path / it, "classical") for it in ("ann", "bob", "cy")]
    keys = [Wallet.read_keys(it.directory) for it in holders]
    payer, house = (Wallet.create_joint(tmp_path / f"of-{it}", 2, keys[:it]) for it in (2, 3))
    for joint in (payer, house):
        client.open(bank, joint.keys, 9, joint.account[:16])

    def approve(draft):
        for holder in holders[:2]:
            draft = draft.sign(holder, network.genesis)
        client.submit_draft(draft)

    terms = draw(network, house, (payer, house, 9), (house, bank, 18))
    approve(client.draft_hold_terms(payer, terms, seconds=600))
    approve(client.draft_settle(house, terms))
    with pytest.raises(Invalid, match="settled already"):
        client.draft_settle(house, terms, 2)
    assert money(client, payer, house, bank) == [(0, 0), (0, 0), (1000, 0)]


def by_draft(network, client, wallet, *command):
    """The command line drafts, Python signs and submits, and the command line accepts that file."""
    file = wallet.directory / "draft"
    file.unlink(missing_ok=True)
    network.run(*command, "--from", wallet.directory, "--draft", file)
    draft = client.sign_draft(Draft.load(file), wallet)
    assert "no payment, but" in draft.describe(network.genesis)
    with pytest.raises(Invalid):
        Draft.from_text(json.dumps(json.loads(draft.to_text()) | {"format": 2}))
    draft.save(file)
    receipts = client.submit_draft(draft)
    assert network.run("payment", "submit", file, "--as", wallet.directory)["earlier"]
    assert [it.reason for it in receipts] == [None] * len(draft.payments)
    return receipts[0]


def test_it_signs_each_order_that_the_command_line_drafts(network, client, issuer, tmp_path):
    member = Wallet.create(tmp_path / "member", "classical", asset="USD")
    to, order = member.directory, partial(by_draft, network, client)
    order(issuer, "account", "issue", "--amount", 9, "--reference", "DRAFTED")
    order(issuer, "account", "open", to, "--amount", 5)
    for end in ("accept", "decline"):
        held = order(
            issuer, "transfer", "--to", to, "--amount", 2, "--hold=600", "--again", "--memo", end
        )
        assert order(member, "hold", end, held.order.id.hex()).memo == end.encode()
    order(issuer, "account", "redeem", "--amount", 2, "--reference", "UNDRAFTED")
    order(issuer, "account", "suspend", to)
    assert money(client, member) == [(7, 0)]
    assert client.account(member.account).suspension is Suspension.BOTH


@on_open_network(Why.TERMS_CHECK)
def test_it_shares_a_file_of_terms_with_the_command_line(network, client, bank, tmp_path):
    payer = Wallet.create(tmp_path / "payer", "classical", dated=True)
    client.open(bank, payer.directory, 500, "OPEN")
    house, csv, out = network.fund(tmp_path / "house"), tmp_path / "csv", tmp_path / "terms"
    a, b, c = (it.account.hex() for it in (payer, house, bank))
    csv.write_text(f"from,to,amount\n{a},{b},500\n{b},{c},1500\n")
    drawn = network.run("terms", "draw", csv, "--name", "DAY", "--settler", b, "--out", out)
    file = TermsFile.load(out, network.genesis)
    assert file.digest.hex() == drawn["digest"]
    for field in ('"settler"', '"amount"'):
        with pytest.raises(Invalid, match="unknown field 'until'"):
            TermsFile.from_text(
                out.read_text().replace(field, f'"until": 1, {field}'), network.genesis
            )
    assert (file.to_text(), TermsFile.from_text(file.to_text(), network.genesis)) == (
        out.read_text(),
        file,
    )
    client.hold_terms(payer, file, seconds=600)
    assert state(network, client, file) == ["ready", "held", None]
    by_draft(network, client, house, "terms", "settle", out)
    again = client.settle(house, file)
    assert [(it.settled, it.earlier) for it in again] == [(True, True)] * 2
    assert money(client, payer, house, bank) == [(0, 0), (0, 0), (2000, 0)]


def to_command_line(network, wallet, draft):
    """Python drafts, and the command line signs and submits."""
    draft.save(file := wallet.directory / "draft")
    network.run("payment", "sign", file, "--from", wallet.directory, "--out", file)
    network.run("payment", "submit", file, "--as", wallet.directory)
    return draft.orders[0].members()[0].id


def test_the_command_line_signs_each_order_that_it_drafts(network, client, issuer, tmp_path):
    member = Wallet.create(tmp_path / "member", "classical", asset="USD")
    order, to = partial(to_command_line, network), member.account
    client.speak_for(issuer)
    order(issuer, client.draft_issue(issuer.account, 20, "PYTHON-IN"))
    with pytest.raises(Invalid, match="had an outcome"):
        client.draft_issue(issuer, 20, "PYTHON-IN")
    order(issuer, client.draft_open(issuer, member.directory, 5, "PYTHON-OPEN"))
    for name, end in (("A", client.draft_accept_hold), ("B", client.draft_decline_hold)):
        held = order(issuer, client.draft_hold(issuer, to, 2, f"PYTHON-{name}", name, seconds=600))
        order(member, end(member, held))
        with pytest.raises(Invalid, match="already"):
            end(member, held)
    terms = draw(network, issuer, (member, issuer, 3), (issuer, member, 10))
    order(member, client.draft_hold_terms(member, terms, seconds=600))
    order(issuer, client.draft_settle(issuer, terms))
    order(issuer, client.draft_redeem(issuer, 6, "PYTHON-OUT"))
    order(issuer, client.draft_suspend(issuer, to, "PYTHON-STOP", Suspension.CREDITS))
    assert client.account(to).suspension is Suspension.CREDITS
    order(issuer, client.draft_reinstate(issuer, to, "PYTHON-GO"))
    assert client.account(to).suspension is Suspension.NONE
    assert money(client, member, issuer) == [(14, 0), (0, 0)]


@on_open_network(Why.JOINT_WALLET)
def test_joint_accounts_send_each_other_order_from_here_and_the_command_line(
    network, client, tmp_path
):
    holders = [Wallet.create(tmp_path / it, "classical") for it in ("ann", "bob", "cy")]
    keys = [Wallet.read_keys(it.directory) for it in holders]
    issuer, member = (
        Wallet.create_joint(tmp_path / f"of-{it}", 2, keys[:it], asset="CHF") for it in (2, 3)
    )
    network.enact("--asset=CHF", "--decimals=2", "--new", f"--issuer={issuer.directory}")
    wait_for(client, client.tip().height + 2)
    file, rows, to = tmp_path / "draft", tmp_path / "rows.csv", member.account

    def here(draft):
        for holder in holders[:2]:
            draft = draft.sign(holder, network.genesis)
        receipts = client.submit_draft(draft)
        assert {it.reason for it in receipts} == {None}
        return receipts[0].order.id

    def there(sender, *command, out="--draft"):
        network.run(*command, "--from", sender.directory, out, file)
        for holder in holders[:2]:
            network.run("payment", "sign", file, "--from", holder.directory, "--out", file)
        return network.run("payment", "submit", file).get("id")

    here(client.draft_issue(issuer, 100, "IN"))
    here(client.draft_open(issuer, member.directory, 1, "OPEN"))
    for name, end in (("A", client.draft_accept_hold), ("B", client.draft_decline_hold)):
        here(end(member, here(client.draft_hold(issuer, to, 2, name, seconds=600))))
    here(client.draft_pay_atomically(issuer, [Payment(to, 2, "C"), Payment(to, 2, "D")]))
    here(client.draft_redeem(issuer, 10, "OUT"))
    here(client.draft_suspend(issuer, to, "STOP"))
    assert client.account(to).suspension is Suspension.BOTH
    here(client.draft_reinstate(issuer, to, "GO"))

    there(issuer, "account", "suspend", to.hex())
    assert client.account(to).suspension is Suspension.BOTH
    there(issuer, "account", "reinstate", to.hex())
    there(issuer, "account", "issue", "--amount", 1000, "--reference", "IN-2")
    for end in ("accept", "decline"):
        held = there(issuer, "transfer", "--to", to.hex(), "--amount", 8, "--hold", 600, "--again")
        there(member, "hold", end, held)
    rows.write_text(f"to,amount,reference\n{to.hex()},8,E\n{to.hex()},8,F\n")
    there(issuer, "payment", "draft", rows, "--atomic", out="--out")
    there(issuer, "account", "redeem", "--amount", 100, "--reference", "OUT-2")
    assert money(client, issuer, member) == [(959, 0), (31, 0)]


@pytest.mark.parametrize("ending", ["accept_hold", "decline_hold"])
def test_a_look_up_and_a_repeated_draft_give_the_end_of_a_hold(
    network, client, bank, tmp_path, ending
):
    shop = network.fund(tmp_path / "shop")
    draft = client.sign_draft(client.draft_hold(bank, shop.account, 5, "H", seconds=600), bank)
    (held,) = client.submit_draft(draft)
    assert [it.hold for it in client.look_up(bank.account, "H")] == [Unpaid.HELD]
    end = getattr(client, ending)(shop, held.order.id).end
    assert client.look_up(bank.account, "H") == [end]
    assert client.submit_draft(draft) == [end]


@pytest.mark.parametrize("ending", ["accept_hold", "decline_hold"])
def test_a_conflict_and_a_repeated_transfer_give_the_end_of_a_hold(
    network, client, bank, tmp_path, ending
):
    shop = network.fund(tmp_path / "shop")
    held = client.hold(bank, shop.account, 5, "H", seconds=600)

    def firsts():
        for call in (
            lambda: client.pay(bank, shop.account, 5, "H"),
            lambda: client.hold(bank, shop.account, 6, "H", seconds=600),
            lambda: client.cancel(bank, "H"),
            lambda: client.pay_atomically(bank, [(shop.account, 5, "H"), (shop.account, 5, "I")]),
        ):
            with pytest.raises(Conflict) as conflict:
                call()
            assert not conflict.value.end_unknown
            yield conflict.value.first
        yield client.pay_many(bank, [(shop.account, 5, "H")])[0].first
        yield client.submit(held.order.sign(bank.signer(bank.keys), network.genesis.hash), bank)

    assert list(firsts()) == [held] * 6
    end = getattr(client, ending)(shop, held.order.id).end
    assert list(firsts()) == [end] * 6


def test_a_look_up_does_not_call_a_paid_hold_held_where_its_block_is_pruned(
    network, client, bank, tmp_path
):
    class Pruning(Gone):
        def handle_request(self, request):
            _, name, path = request.url.path.split("/", 2)
            request.url = request.url.copy_with(path=f"/{path}")
            through = Gone if name == "pruned" else Counter
            return through.handle_request(self, request)

    def connect(*names):
        nodes = [f"{network.urls[0]}/{name}" for name in names]
        return network.client(nodes=nodes, transport=Pruning(receipts=True), timeout_s=120)

    def look_up(*names):
        with connect(*names) as it:
            return it.look_up(bank.account, "A")

    shop = network.fund(tmp_path / "shop")
    hold = client.hold(bank, shop.account, 5, "A", seconds=3600).order.id
    assert [it.outcome.hold for it in look_up("pruned")] == [Unpaid.HELD]
    end = client.accept_hold(shop, hold).end
    assert look_up("pruned", "full") == [end]
    with pytest.raises(NodeError, match="pruned"):
        look_up("pruned")
    with connect("pruned") as pruned, pytest.raises(Conflict, match="not known") as conflict:
        pruned.cancel(bank, "A")
    assert conflict.value.end_unknown
