"""Only a proof for that very payment makes it unpaid, withdrawn or finally refused."""

import threading
import time
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import httpx
import pytest

from keyturn import (
    Conflict,
    Invalid,
    NodeError,
    Order,
    Pay,
    Payment,
    Reason,
    TermsFile,
    Timeout,
    TooOld,
    Wallet,
)
from keyturn.clearing import Accept, Pledge
from keyturn.committee import Committee, SetBack
from keyturn.connections import Connections
from keyturn.deadline import Deadline
from keyturn.details import Details
from keyturn.encoding import encode
from keyturn.intents import Intent
from keyturn.nodes import Nodes
from keyturn.references import make_reference
from local_network import Gone, LocalNetwork, Why, on_open_network, without_index
from test_payments import wait_for

WINDOW = 200


@pytest.fixture(scope="module")
def network(tmp_path_factory, open_because):
    directory = tmp_path_factory.mktemp("net")
    with LocalNetwork(
        directory, "--validators=1", window_blocks=WINDOW, open_because=open_because
    ).running() as it:
        yield it


class Front(httpx.HTTPTransport):
    """`answer(name, request)` may answer in place of the node, which is named as `URL/NAME`."""

    def __init__(self, answer):
        super().__init__()
        self.answer = answer

    def handle_request(self, request):
        _, name, path = request.url.path.split("/", 2)
        request.url = request.url.copy_with(path=f"/{path}")
        if (answer := self.answer(name, request)) is None:
            return super().handle_request(request)
        return httpx.Response(200, json=answer)


def fronted(network, answer, *names, patience_s=60, timeout_s=300):
    nodes = [f"{network.urls[0]}/{name}" for name in names]
    return network.client(
        nodes=nodes, transport=Front(answer), timeout_s=timeout_s, patience_s=patience_s
    )


def refusal(code):
    return {"error": {"code": code, "message": "it says so"}}


def signed(client, wallet, *payments):
    return client.draft(wallet, payments, valid_hours=1).sign(wallet, client.genesis)


@pytest.mark.parametrize("code", ["too_old", "conflict", "expired"])
def test_a_nodes_word_gives_a_paid_payment_no_final_refusal(network, client, bank, shop, code):
    client.submit_draft(draft := signed(client, bank, row := Payment(shop, 5, "A")))
    with fronted(network, lambda *_: refusal(code), "liar") as deceived:
        for call in (
            lambda: deceived.pay(bank, *row),
            lambda: deceived.pay_many(bank, [row]),
            lambda: deceived.pay_atomically(bank, [row]),
            lambda: deceived.submit_draft(draft),
            lambda: deceived.submit(*draft.transfers()),
        ):
            with pytest.raises(NodeError) as raised:
                call()
            assert (raised.value.code, raised.value.retryable) == ("undecided", True)


def test_a_signed_order_is_expired_only_by_its_senders_statement(network, client, bank, shop):
    client.pay(bank, shop, 1, "A")
    order = Order(bank.account, make_reference("B"), client.tip().height, Pay(shop, 1))
    transfer = order.sign(bank.signer(bank.keys), network.genesis.hash)
    with network.client(transport=Gone()) as pruning:
        for asked, code in ((client, "expired"), (pruning, "pruned")):
            with pytest.raises(NodeError) as raised:
                asked.submit(transfer)
            assert raised.value.code == code


def test_all_calls_agree_on_payments_under_the_floor_beside_others_holds(
    network, client, bank, dated, shop, tmp_path
):
    other, created = Wallet.create(tmp_path / "other", "classical", dated=True), datetime.now(UTC)
    client.open(bank, other.directory, 50, "OPEN-OTHER")
    paid, unpaid = (Payment(shop, 5, name, created=created) for name in "AB")
    draft = signed(client, dated, paid, unpaid)
    held = client.hold(other, dated.account, 5, "A", created=datetime.now(UTC), seconds=1)
    wait_for(client, held.height + WINDOW + 2)
    first = client.pay(dated, *paid)
    wait_for(client, first.height + WINDOW + 2)
    withdrawal = client.draft_cancel(draft).sign(dated, network.genesis)
    for results in (client.pay_many(dated, [paid, unpaid]), client.submit_draft(draft)):
        assert (results[0], type(results[1])) == (first, TooOld)
    with pytest.raises(Conflict) as mixed:
        client.pay_atomically(dated, [unpaid, paid])
    assert mixed.value.first == first
    too_late, withdrawn = client.submit_draft(withdrawal)
    assert (too_late.first, type(withdrawn)) == (first, TooOld)
    assert [client.look_up(dated.account, name) for name in "AB"] == [[first], []]
    with network.client(transport=Gone()) as pruning, pytest.raises(NodeError, match="pruned"):
        pruning.pay(dated, *unpaid)


@pytest.mark.usefixtures("either_guard")
def test_a_rival_with_another_time_ends_the_call_though_other_nodes_are_busy(tmp_path):
    with LocalNetwork(tmp_path, "--validators=1", window_blocks=3000).running() as network:
        dated, created = (
            Wallet.create(tmp_path / "dated", "classical", dated=True),
            datetime.now(UTC),
        )
        network.run("account", "open", dated.directory, "--from=test:0", "--amount=50")
        sent = []

        def answer(name, request):
            if name != "honest":
                return refusal("busy")
            if request.url.path == "/v1/transfers":
                sent.append(request)
                assert len(sent) < 10, "it goes on until the rival's hold has lapsed"
            return None

        with fronted(network, answer, "honest", "second", "third", patience_s=8) as client:
            client.pay(dated, dated.account, 5, "A", created=created)
            with pytest.raises(NodeError) as raised:
                client.pay(dated, dated.account, 5, "A", created=created + timedelta(seconds=1))
    assert raised.value.code == "reused"
    assert created.isoformat(timespec="milliseconds") in str(raised.value)
    assert "safe to repeat" not in str(raised.value.__notes__)


def test_a_reference_in_quotes_keeps_its_outcome_and_makes_no_new_payment(client, bank, shop):
    first = client.pay(bank, shop, 5, make_reference('"A"'))
    assert [client.pay(bank, shop, 5, it) for it in ('"A"', "A")] == [first, first]
    rows = [Payment(shop, 5, "B"), Payment(shop, 5, '"C"')]
    for call in (client.pay_many, client.pay_atomically, client.draft, client.draft_pay_atomically):
        with pytest.raises(Invalid, match=make_reference('"C"').hex()):
            call(bank, rows)
    assert client.account(bank.account).balance == 995


@pytest.mark.parametrize("route", ["/references", "/entry"])
def test_a_liar_beside_a_busy_node_does_not_hide_a_former_spelling(
    network, client, bank, shop, route
):
    first, falters = client.pay(bank, shop, 5, make_reference('"A"')), [refusal("busy")]

    def answer(name, request):
        if name == "honest":
            return falters.pop() if falters and request.url.path.endswith(route) else None
        if request.url.path.endswith("/references"):
            return {"entries": []}
        return refusal("not_found") if request.url.path.endswith("/entry") else None

    with fronted(network, answer, "liar", "honest") as deceived:
        assert deceived.pay(bank, shop, 5, "A") == first


def test_a_former_spelling_hides_no_outcome_and_withdraws_nothing(client, bank, shop):
    first, draft = client.pay(bank, shop, 5, "A"), signed(client, bank, Payment(shop, 5, "B"))
    for name in ('"A"', '"B"'):
        client.cancel(bank, make_reference(name))
    assert client.pay(bank, shop, 5, "A") == first
    (withdrawn,) = client.submit_draft(client.draft_cancel(draft).sign(bank, client.genesis))
    assert (withdrawn.reason, withdrawn.order.reference) == (Reason.CANCELLED, make_reference("B"))


def test_a_signed_bulk_is_not_sent_once_a_row_is_paid_under_a_former_spelling(client, bank, shop):
    draft = signed(client, bank, Payment(shop, 5, "A"), Payment(shop, 5, "B"))
    client.pay(bank, shop, 5, make_reference('"A"'))
    with pytest.raises(NodeError, match="would be paid again"):
        client.submit_draft(draft)
    assert client.account(bank.account).balance == 995


def test_terms_whose_name_is_taken_are_judged_by_their_holds(network, client, bank, shop, tmp_path):
    house = network.fund(tmp_path / "house")
    legs = [(bank.account, house.account, 5), (house.account, shop, 5)]
    terms = TermsFile.draw(network.genesis, "CYCLE", house.account, legs)
    client.hold_terms(bank, terms, seconds=3600)

    def send(order):
        draft = client.draft_cancel(client.draft(house, [], valid_hours=1))
        transfer = replace(order, last_valid=draft.last_valid, long=True).sign(
            house.signer(house.keys), network.genesis.hash
        )
        body = {"transfers": [encode(transfer).hex()]}
        answer = httpx.post(
            f"{network.urls[0]}/v1/transfers", json=body, trust_env=False, timeout=300
        )
        assert {it["outcome"] for it in answer.json()["results"]} == {"settled"}

    send(Order(house.account, make_reference(terms.bulk(1)[-1][1]), 0, Pay(shop, 1)))
    assert client.check_terms(terms).legs == ("held", "conflict")
    send(
        Order.atomic(
            [Order(house.account, make_reference(name), 0, it) for it, name in terms.bulk(2)]
        )
    )
    assert client.check_terms(terms).state == "settled"


def test_a_dated_accounts_change_of_keys_is_withdrawn(client, dated, tmp_path):
    draft = client.draft_rekey(dated, Wallet.create(tmp_path / "new", "classical").keys)
    (result,) = client.submit_draft(client.draft_cancel(draft).sign(dated, client.genesis))
    assert result.reason is Reason.CANCELLED
    with pytest.raises(Invalid, match="needs `created`"):
        client.cancel(dated, "A")


def test_a_look_up_gives_the_logs_entry_of_a_pruned_payment(network, client, bank, shop):
    first = client.pay(bank, shop, 5, "A")
    with network.client(transport=Gone(receipts=True)) as pruning:
        (entry,) = pruning.look_up(bank.account, "A")
    assert (entry.settled, entry.transfer) == (True, first.order.id)


def test_a_hold_that_differs_only_in_its_blocks_is_a_repeat(client, bank, shop):
    first = client.hold(bank, shop, 5, "A", seconds=3600)
    assert client.hold(bank, shop, 5, "A", seconds=1800) == first
    with pytest.raises(Conflict):
        client.hold(bank, shop, 6, "A", seconds=3600)


def replaying(network, *paths):
    """Has the node `liar` repeat the answers of this moment."""
    old = {it: httpx.get(network.urls[0] + it, trust_env=False, timeout=300).json() for it in paths}
    return lambda name, request: old.get(request.url.path) if name == "liar" else None


def test_an_old_proof_does_not_keep_an_ended_hold_open(network, bank):
    with network.client(remember=False) as other:
        hold = other.hold(bank, bank.account, 5, "A", seconds=3600).order.id
        answer = replaying(network, "/v1/status", f"/v1/holds/{hold.hex()}")
        other.decline_hold(bank, hold)
    with fronted(network, answer, "honest", "second", "liar") as client:
        assert client.hold_state(hold).state == "declined"


def test_one_busy_answer_does_not_let_an_old_balance_win(network, bank, shop):
    replay = replaying(network, "/v1/status", f"/v1/accounts/{bank.account.hex()}")
    with network.client(remember=False) as other:
        other.pay(bank, shop, 5, "A")
    falters = [refusal("busy")]

    def answer(name, request):
        return falters.pop() if falters and name == "honest" else replay(name, request)

    with fronted(network, answer, "liar", "honest") as client:
        assert client.account(bank.account).balance == 995


def test_a_rejected_acceptance_proves_nothing_of_the_payment_that_it_names(client, bank, shop):
    pledge = Pledge(shop, make_reference("A"), bank.account, 5, Details())
    order = Order(
        bank.account, make_reference("B"), client.tip().height + 9999, Accept(pledge), long=True
    )
    receipt = client.submit(order.sign(bank.signer(bank.keys), client.genesis.hash))
    for names in ({"sender": shop}, {"reference": "A"}, {"to": bank.account}, {"amount": 5}):
        with pytest.raises(Invalid):
            client.verifier.verify(receipt.proof, allow_rejected=True, **names)


def test_a_repeated_hold_is_no_conflict_by_the_log_alone(network, client, bank, shop):
    client.hold(bank, shop, 5, "A", seconds=3600)

    def answer(_, request):
        is_hidden = request.url.path.startswith("/v1/transfers")
        return refusal("pruned" if request.method == "GET" else "frozen") if is_hidden else None

    with fronted(network, answer, "node") as later, pytest.raises(NodeError):
        later.hold(bank, shop, 5, "A", seconds=1800)


def test_a_late_answer_earns_a_silent_node_the_full_patience_again():
    nodes, woken = Nodes(["http://unused"], Connections(None), 8, lambda: 0.1), threading.Event()

    def fail(_):
        raise NodeError("unreachable", "it is down")

    assert nodes.ask_each(fail, Deadline(300)) == {}
    others = set(threading.enumerate())
    assert nodes.ask_each(lambda _: woken.wait(), Deadline(300)) == {}
    late = set(threading.enumerate()) - others
    woken.set()
    for thread in late:
        thread.join()
    assert nodes.ask_each(lambda _: time.sleep(1.5), Deadline(300)) == {0: None}


def test_a_slow_clock_takes_no_old_balance_in_a_halt(network, bank, shop, monkeypatch):
    replay = replaying(network, "/v1/status", f"/v1/accounts/{bank.account.hex()}")
    with network.client(remember=False) as other:
        other.pay(bank, shop, 5, "A")

    def answer(name, request):
        is_refused = name == "halted" and request.url.path != "/v1/status"
        return refusal("stalled") if is_refused else replay(name, request)

    monkeypatch.setattr("keyturn.reader.time", SimpleNamespace(time=lambda: time.time() - 3600))
    with fronted(network, answer, "halted", "liar", timeout_s=5) as client, pytest.raises(Timeout):
        client.account(bank.account)


def test_a_dated_account_pays_with_no_time_once_a_set_back_has_left_it_none(
    client, dated, shop, monkeypatch
):
    account, intents = client.account(dated.account), [Intent.of(Pay(shop, 1), "A")]
    locked, sort = replace(account, floor_ms=account.time_ms + 10**9), client._search(dated).sort
    with pytest.raises(Invalid, match="needs `created`"):
        sort(locked, intents)
    monkeypatch.setattr(Committee, "time_set_backs", (SetBack(1, 0),))
    with pytest.raises(Invalid, match="needs `created`"):
        sort(account, intents)
    assert sort(locked, intents) == ({}, intents)


def test_a_late_retry_with_another_time_is_no_second_payment(
    network, client, dated, shop, tmp_path
):
    def pay(through, reference):
        return through.pay(dated, shop, 5, reference, created=datetime.now(UTC))

    def prune(_, request):
        is_old = int(request.url.params.get("from", first.height + 1)) <= first.height
        return refusal("pruned") if is_old else None

    def new_machine(answer, **options):
        nodes, options = [f"{network.urls[0]}/node"], {"state_dir": tmp_path / "new", **options}
        return network.client(nodes=nodes, transport=Front(answer), patience_s=60, **options)

    first = pay(client, "A")
    wait_for(client, first.height + WINDOW + 2)
    for code, other in [
        ("reused", fronted(network, prune, "node")),
        ("reused", new_machine(lambda *_: None, remember=False)),
        ("pruned", new_machine(prune)),
    ]:
        with other, pytest.raises(NodeError, match=f"^{code}"):
            pay(other, "A")
    for reference, allows in [("B", True), ("C", False)]:
        with new_machine(prune, allow_pruned_references=allows) as other:
            assert pay(other, reference).settled


def test_a_paid_reference_is_neither_too_old_nor_paid_again_because_it_was_drawn(
    client, dated, shop
):
    drawn, created = client.new_reference(dated), datetime.now(UTC)
    client.pay(dated, shop, 5, "A", created=created)
    last = client.pay(dated, shop, 5, drawn, created=created)
    wait_for(client, last.height + WINDOW + 2)
    for reference, other in [("A", created - timedelta(seconds=1)), (drawn, datetime.now(UTC))]:
        with pytest.raises(NodeError, match=r"^reused"):
            client.pay(dated, shop, 5, reference, created=other)


@on_open_network(Why.ANYONE_READS)
def test_the_index_has_the_first_kept_block_and_skips_only_what_was_pruned_at_first(
    network, client, dated, shop
):
    def pay(through, reference):
        return through.pay(dated, shop, 5, reference, created=datetime.now(UTC))

    def prune(_, request):
        # With no hash, a page needs the blocks of the two entries before it.
        needs_more = "statement" in request.url.path and "hash_before" not in request.url.params
        lowest = max(kept, first.height + 1) if needs_more else kept
        if int(request.url.params.get("from", lowest)) >= lowest:
            return None
        if not request.url.path.endswith("/sent"):
            return refusal("pruned")
        request.url = request.url.copy_set_param("from", min(kept, int(request.url.params["to"])))
        return None

    kept = client.account(dated.account).height + 1
    first = pay(client, "A")
    wait_for(client, first.height + WINDOW + 2)
    for allows in (False, True):
        options = {"remember": False, "patience_s": 60, "allow_pruned_references": allows}
        nodes = [f"{network.urls[0]}/node"]
        with network.client(nodes=nodes, transport=Front(prune), **options) as other:
            with pytest.raises(NodeError, match=r"^reused"):
                pay(other, "A")
            if allows:
                kept = pay(client, "B").height + 1
                with pytest.raises(NodeError, match=r"^pruned"):
                    pay(other, "C")


def test_each_of_two_payments_under_one_reference_keeps_its_answer(
    network, client, dated, shop, tmp_path
):
    first = client.pay(dated, *(row := Payment(shop, 5, "A", created=datetime.now(UTC))))
    wait_for(client, first.height + WINDOW + 2)
    with without_index(), network.client(state_dir=tmp_path / "other") as other:
        second = other.pay(dated, *(reuse := row._replace(created=datetime.now(UTC))))
    assert [client.pay(dated, *it) for it in (reuse, row)] == [second, first]
    assert client.account(dated.account).balance == 490


def test_the_claim_of_a_transaction_keeps_its_reference_from_a_dated_payment(
    network, client, dated, shop
):
    account, memo = client.account(dated.account), Details(memo=b"pacs.008")
    claim = Intent(Pay(account.id, 0), [make_reference("AAAADEFF/TX-1")], details=memo)
    order = claim.order(account.id, account.height + WINDOW)
    signed = order.sign(dated.signer_for(account.keys), client.genesis.hash)
    httpx.post(f"{network.urls[0]}/v1/transfers", json={"transfers": [encode(signed).hex()]})
    (claimed,) = client.look_up(account.id, claim.reference)
    assert claimed.reason is Reason.ZERO_AMOUNT
    assert not client.pay(dated, shop, 0, "ZERO", created=datetime.now(UTC)).settled
    wait_for(client, client.account(account.id).height + WINDOW + 2)
    with pytest.raises(NodeError, match=r"^reused"):
        client.pay(dated, shop, 5, "AAAADEFF/TX-1", created=datetime.now(UTC))
    with pytest.raises(NodeError, match=r"^reused"):
        client.pay(dated, shop, 5, "ZERO", created=datetime.now(UTC))


def test_a_repeat_that_only_a_pruned_block_could_judge_is_not_sent_without_end(
    network, client, bank, shop
):
    client.hold(bank, shop, 5, "A", seconds=3600)
    path = f"/v1/accounts/{bank.account.hex()}/references/{make_reference('A').hex()}/entry"
    entry, sent = network.observe(path).json(), []

    def answer(_, request):
        if request.url.path == "/v1/transfers":
            sent.append(request)
            assert len(sent) < 10
            return {"results": [entry]}
        return refusal("pruned") if request.url.path.startswith("/v1/transfers") else None

    with (
        fronted(network, answer, "node") as later,
        pytest.raises(NodeError, match="perhaps by this"),
    ):
        later.hold(bank, shop, 5, "A", seconds=1800)
