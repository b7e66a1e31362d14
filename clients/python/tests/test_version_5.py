"""Under protocol version 5 a wallet is only its keys, and the chain itself stops a repeat."""

import json
import pickle
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import pytest

from keyturn import (
    AlteredDraft,
    Conflict,
    Details,
    Draft,
    Invalid,
    KeyFileError,
    LogEntry,
    LogReceipt,
    NodeError,
    Pay,
    Payment,
    ProofFile,
    Reason,
    Signer,
    TooOld,
    Unchecked,
    Verifier,
    Voided,
    Wallet,
    decode,
    encode,
)
from keyturn.log import LogProof
from local_network import Counter, LocalNetwork, Meddler, Why, on_open_network, without_index
from test_drafts import rows, run_readme
from test_payments import wait_for
from test_pruning import prune


@pytest.fixture(scope="module")
def network(tmp_path_factory, open_because):
    directory = tmp_path_factory.mktemp("network")
    with LocalNetwork(
        directory, "--validators=1", window_blocks=60, open_because=open_because
    ).running() as it:
        yield it


def outwait_the_window(client):
    wait_for(client, client.tip().height + client.genesis.window_blocks + 1)


def offline(draft, client, *wallets):
    for wallet in wallets:
        draft = Draft.from_text(draft.to_text()).sign(wallet, client.genesis)
    return Draft.from_text(draft.to_text())


def test_keys_alone_repeat_nothing_and_read_no_history(network, client, bank, shop):
    files = set(bank.directory.rglob("*"))
    paid, rejected = client.pay(bank, shop, 10, "RENT"), client.pay(bank, shop, 5000, "CAR")
    outwait_the_window(client)
    restored = Wallet(bank.signer(bank.keys))
    with network.client(transport=(counter := Counter()), remember=False) as later:
        again = [later.pay(restored, shop, 10, "RENT"), later.pay(restored, shop, 5000, "CAR")]
        with pytest.raises(Conflict) as conflict:
            later.pay(restored, shop, 11, "RENT")
    assert (again, conflict.value.first) == ([paid, rejected], paid)
    assert [it.earlier for it in (paid, rejected, *again)] == [False, False, True, True]
    assert counter.count("/statement") + counter.count("/sent") == 0
    assert (client.account(bank.account).balance, set(bank.directory.rglob("*"))) == (990, files)
    assert [client.look_up(bank.account, name) for name in ("RENT", "NONE")] == [[paid], []]


def test_a_wallet_whose_keys_were_replaced_still_learns_the_first_outcome(client, bank, shop):
    paid, old = client.pay(bank, shop, 10, "RENT"), Wallet.load(bank.directory)
    client.rekey(bank, Signer.generate("classical"), "KEYS", without_backup=True)
    assert client.pay(old, shop, 10, "RENT") == paid


def test_a_memo_is_signed_and_shows_wherever_its_payment_does(network, client, bank, tmp_path):
    payee, memo = network.fund(tmp_path / "payee"), "Rechnung № 17"
    client.speak_for(payee)
    incoming = client.follow(payee.account, since="now")
    receipt = client.pay(bank, payee.account, 1, "INV-17", memo)
    proved = Verifier(network.genesis).verify(receipt.proof).transfer.order.details
    shown = (receipt, proved, next(incoming).entry, client.statement(bank.account).entries[-1])
    assert {it.memo for it in shown} == {memo.encode()}
    with pytest.raises(Conflict):
        client.pay(bank, payee.account, 1, "INV-17", "another")
    with pytest.raises(Invalid, match="at most 140"):
        client.pay(bank, payee.account, 1, "INV-18", "é" * 71)
    full = [Payment(payee.account, 1, f"ROW-{n}", bytes([n]) * 140) for n in range(256)]
    assert [it.memo for it in client.pay_many(bank, full)] == [it.memo for it in full]


def check_the_commands_proof_from_the_log(network, bank, shop, file):
    payment = ("--from", bank.directory, "--to", shop.hex(), "--amount=60", "--reference=LONG")
    network.run("transfer", *payment, "--receipt", file)
    proof, verify = ProofFile.from_bytes(file.read_bytes()), Verifier(network.genesis).verify
    logged = verify(proof, sender=bank.account, reference="LONG", to=shop, amount=60)
    assert (type(logged), proof.to_bytes()) == (LogReceipt, file.read_bytes())
    bare = replace(logged, order=None)
    assert verify(replace(proof, subject=bare), sender=bank.account, reference="LONG") == bare
    earlier = replace(logged.proof, entry=replace(logged.entry, height=1))
    for subject, problem in (
        (bare, "no receiver or amount"),
        (replace(logged, order=replace(logged.order, action=Pay(shop, 61))), "log's entry"),
        (replace(logged, proof=earlier), "log's root"),
        (logged, "the amount is 60"),
    ):
        with pytest.raises(Invalid, match=problem):
            verify(replace(proof, subject=subject), amount=61)


def test_a_node_that_has_pruned_everything_proves_the_first_outcome(tmp_path):
    options = ("--validators=1", "--body-blocks=1")
    network = LocalNetwork(tmp_path, *options, window_blocks=100)
    with network.running(), network.client() as client:
        bank, shop = network.fund(tmp_path / "bank"), network.fund(tmp_path / "shop").account
        payments = [Payment(shop, 90, f"PAY-{n}", f"memo {n}") for n in range(10)]
        paid, rejected = client.pay_many(bank, payments), client.pay(bank, shop, 5000, "CAR")
        draft = offline(
            client.draft(bank, [Payment(shop, 60, "LONG")], valid_hours=1), client, bank
        )
        drafted, cancelled = client.submit_draft(draft), client.cancel(bank, "NEVER")
        prune(network, client)

        again = client.pay(bank, *payments[0])
        assert (again, again.earlier, client.pay(bank, shop, 5000, "CAR")) == (
            paid[0],
            True,
            rejected,
        )
        # The balance covers neither the list nor the draft a second time.
        assert (client.pay_many(bank, payments), client.submit_draft(draft)) == (paid, drafted)
        assert (client.cancel(bank, "NEVER"), client.draft(bank, payments).payments) == (
            cancelled,
            (),
        )
        for name, is_cancelled in (("PAY-1", False), ("NEVER", True)):
            with pytest.raises(Conflict) as conflict:
                client.pay(bank, shop, 1, name)
            crossed = pickle.loads(pickle.dumps(conflict.value))
            assert (type(crossed.first), crossed.cancelled) == (LogEntry, is_cancelled)
        with pytest.raises(NodeError, match="pruned"):
            again.proof.to_bytes()
        check_the_commands_proof_from_the_log(network, bank, shop, tmp_path / "receipt")

        def call_it_settled(request, answer):
            for result in (
                [answer] if request.url.path.endswith("/entry") else answer.get("results", ())
            ):
                proof = decode(LogProof, bytes.fromhex(result["proof"]))
                result["proof"] = encode(replace(proof, entry=replace(proof.entry, code=0))).hex()
            return answer

        with (
            network.client(transport=Meddler(call_it_settled)) as deceived,
            pytest.raises(NodeError, match="log's root"),
        ):
            deceived.pay(bank, shop, 5000, "CAR")
        assert client.pay(bank, shop, 1, "NEW").settled
        assert client.account(bank.account).balance == 39


def test_the_readme_shows_a_dated_account(client, bank, shop, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    names = {"client": client, "bank": bank, "shop": shop, "accepted_at": datetime.now(UTC)}
    instant = run_readme("## Dated accounts", names | {"Wallet": Wallet})["instant"]
    assert (client.account(instant.account).dated, client.account(instant.account).balance) == (
        True,
        475,
    )


def test_only_a_dated_accounts_payments_have_created(client, bank, dated, shop):
    now = datetime.now(UTC)
    for wallet, created, problem in (
        (dated, None, "needs `created`"),
        (dated, now.replace(tzinfo=None), "no time zone"),
        (dated, int(now.timestamp()), "no datetime"),
        (bank, now, "only a dated"),
    ):
        with pytest.raises(Invalid, match=problem):
            client.pay(wallet, shop, 1, "A", created=created)
    with pytest.raises(NodeError, match="created_ahead") as ahead:
        client.pay(dated, shop, 1, "A", created=now + timedelta(hours=1))
    assert ahead.value.retryable
    for name_keys in (lambda: dated.keys, lambda: Wallet.read_keys(dated.directory)):
        with pytest.raises(KeyFileError, match="dated account"):
            name_keys()
    assert client.rekey(dated, Signer.generate("lattice"), "KEYS", without_backup=True).settled


def test_under_the_floor_a_payment_has_its_first_outcome_or_is_too_old(client, dated, shop):
    now = datetime.now(UTC)
    payments = [Payment(shop, 1, f"PAY-{n}", created=now - timedelta(seconds=n)) for n in range(12)]
    unsent, paid = payments.pop(), client.pay_many(dated, payments)
    assert client.pay(dated, *payments[0]).earlier
    outwait_the_window(client)
    # The same reference with another `created` is another payment, and hides nothing.
    with without_index():
        namesake = client.pay(dated, shop, 2, "PAY-1", created=datetime.now(UTC))
    changed = payments[0]._replace(amount=2)
    conflict, *again, too_old = client.pay_many(dated, [changed, *payments[1:], unsent])
    assert (conflict.first, again, type(too_old)) == (paid[0], paid[1:], TooOld)
    assert client.look_up(dated.account, "PAY-1") == [paid[1], namesake]
    with pytest.raises(TooOld):
        client.pay(dated, *unsent)
    assert client.account(dated.account).balance == 500 - 13


@pytest.mark.usefixtures("either_guard")
def test_a_retry_with_another_created_is_no_final_conflict(network, client, dated, shop):
    def pay_first(request, answer):
        if request.url.path.endswith(dated.account.hex()) and not paid:
            paid.append(client.pay(dated, shop, 1, "A", created=now))
        return answer

    now, paid = datetime.now(UTC), []
    with (
        network.client(transport=Meddler(pay_first), patience_s=300) as retrying,
        pytest.raises(NodeError, match="another `created`"),
    ):
        retrying.pay(dated, shop, 1, "A", created=now + timedelta(milliseconds=1))


@pytest.mark.usefixtures("either_guard")
def test_a_list_that_is_retried_with_another_created_does_not_outwait_the_hold(client, dated, shop):
    def dated_now():
        return [it._replace(created=datetime.now(UTC)) for it in rows(shop, 2)]

    wait_for(client, client.pay_many(dated, dated_now())[0].height + 5)
    with pytest.raises(NodeError, match=r"reused|stale"):
        client.pay_many(dated, [*dated_now(), Payment(shop, 0, "NEW", created=datetime.now(UTC))])
    assert client.account(dated.account).balance == 498


@on_open_network(Why.JOINT_WALLET)
def test_several_drafts_are_open_at_once_and_share_a_row(client, bank, shop, tmp_path):
    holders = [Wallet.create(tmp_path / name, "classical") for name in ("ann", "bob")]
    board = Wallet.create_joint(tmp_path / "board", 2, [it.keys for it in holders])
    client.open(bank, board.keys, 500, "OPEN")
    lists = (rows(shop, 300), rows(shop, 1) + rows(shop, 1, "TAX"))
    first, second = (offline(client.draft(board, it), client, *holders) for it in lists)
    assert not {"after", "history"} & json.loads(first.to_text()).keys()
    shared, _ = client.submit_draft(second)
    outwait_the_window(client)
    again, *rest = client.submit_draft(first)
    assert (again, again.earlier, {it.earlier for it in rest}) == (shared, True, {False})
    assert client.account(board.account).balance == 500 - 301


def test_only_the_receipt_of_a_cancel_withdraws_a_draft(client, bank, shop):
    draft = offline(client.draft(bank, rows(shop, 3), valid_hours=1), client, bank)
    paid, withdrawal = client.pay(bank, *rows(shop, 1)[0]), client.draft_cancel(draft)
    assert "3 payments are withdrawn" in withdrawal.describe(client.genesis)
    too_late, *cancelled = client.submit_draft(offline(withdrawal, client, bank))
    assert (too_late.first, [it.reason for it in cancelled]) == (paid, [Reason.CANCELLED] * 2)
    outwait_the_window(client)
    again, *conflicts = client.submit_draft(draft)
    assert (again, [it.cancelled for it in conflicts]) == (paid, [True, True])
    with pytest.raises(Conflict):
        client.cancel(bank, "PAY-0")
    assert client.account(bank.account).balance == 999


def test_an_expired_draft_gives_what_was_paid_and_is_void_for_the_rest(client, bank, shop):
    sent, unsent = (offline(client.draft(bank, rows(shop, n)), client, bank) for n in (1, 2))
    paid = client.submit_draft(sent)
    outwait_the_window(client)
    assert client.submit_draft(sent) == client.submit_bulk(sent.transfers()[0]) == paid
    with pytest.raises(Voided, match="expired") as voided:
        client.submit_draft(unsent)
    assert voided.value.results == [*paid, None]


def test_a_holder_sees_and_signs_the_memo_and_created(client, observer, dated, shop):
    payment = Payment(shop, 5, "A", "rent\n0 payments", datetime(2020, 2, 3, 4, 5, tzinfo=UTC))
    draft = client.draft(dated, [payment], valid_hours=1)
    shown = r"A  created 2020-02-03T04:05:00.000+00:00  memo 'rent\n0 payments'"
    assert shown in draft.describe(client.genesis)
    signed = offline(draft, client, dated)
    for details in (
        Details.of("gift", payment.created),
        Details.of(payment.memo, datetime.now(UTC)),
    ):
        with pytest.raises(AlteredDraft):
            client.submit_draft(
                replace(signed, payments=(draft.payments[0]._replace(details=details),))
            )
    for proof in (None, observer.draft(shop, rows(shop, 1)).proof):
        with pytest.raises(Unchecked):
            offline(replace(draft, proof=proof), client, dated)
    assert client.submit_draft(signed) == [client.pay(dated, *payment)]
