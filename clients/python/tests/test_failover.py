"""The client against nodes that die, freeze, lose answers or lie."""

import itertools
from dataclasses import replace

import httpx
import pytest

from keyturn import Client, NodeError, Outcome, Receipt, Timeout, decode, encode
from keyturn.accounts import AccountProof, StatementPage
from local_network import Meddler


def change(answer, field, kind, how):
    if field not in answer:
        return answer
    return answer | {field: encode(how(decode(kind, bytes.fromhex(answer[field])))).hex()}


def lie(answer):
    """Calls every transfer settled, raises every balance, and hides each page's last entry."""
    answer = change(answer, "receipt", Receipt, lambda r: replace(r, outcome=Outcome()))
    answer = change(answer, "page", StatementPage, lambda p: replace(p, entries=p.entries[:-1]))
    return change(
        answer,
        "proof",
        AccountProof,
        lambda p: replace(p, posting=replace(p.posting, balance=10**6)),
    )


@pytest.mark.parametrize(("fault", "cure"), [("kill", "start"), ("pause", "resume")])
def test_payments_pass_over_a_failed_node(network, client, bank, shop, fault, cure):
    network.localnet(fault, 0)
    try:
        assert client.pay(bank, shop, 10, "INV-1").settled
        assert client.account(bank.account).balance == 990
    finally:
        network.localnet(cure, 0)
        network.localnet("up")


def test_lost_answers_do_not_pay_twice(network, bank, shop):
    sends = itertools.count(1)

    def lose_five(request, answer):
        if request.method == "POST" and next(sends) <= 5:
            raise httpx.ReadError("the connection was reset")
        return answer

    with network.client(transport=Meddler(lose_five)) as client:
        assert client.pay(bank, shop, 10, "INV-1").settled
        assert next(sends) > 6
        assert client.account(bank.account).balance == 990


def test_a_false_claim_of_expiry_does_not_pay_twice(network, bank, shop):
    def deny(request, answer):
        return {"error": {"code": "expired", "message": ""}} if request.method == "POST" else answer

    with network.client(transport=Meddler(deny)) as client:
        assert client.pay(bank, shop, 10, "INV-1").settled
        assert client.account(bank.account).balance == 990


def test_one_liar_costs_only_time(network, bank, shop):
    def first_lies(request, answer):
        return lie(answer) if str(request.url).startswith(network.urls[0]) else answer

    def fresh():
        return network.client(transport=Meddler(first_lies))

    with fresh() as payer, fresh() as viewer, fresh() as checker, fresh() as auditor:
        receipt = payer.pay(bank, shop, 5000, "INV-1")
        assert viewer.account(bank.account).balance == 1000
        assert not checker.receipt(receipt.order.id).settled
        assert len(auditor.statement(bank.account, last=receipt.height).entries) == 2


def test_no_lie_is_believed_when_all_tell_it(network, client, bank, shop):
    receipt = client.pay(bank, shop, 5000, "INV-1")
    with network.client(transport=Meddler(lambda _, answer: lie(answer))) as deceived:
        for ask in (
            lambda: deceived.account(bank.account),
            lambda: deceived.receipt(receipt.order.id),
            lambda: deceived.statement(bank.account, last=receipt.height),
        ):
            with pytest.raises(NodeError, match="bad_answer"):
                ask()


def test_a_true_receipt_of_another_transfer_is_no_acknowledgement(network, client, bank, shop):
    first, second = (client.pay(bank, shop, 1, name).proof.subject for name in ("INV-1", "INV-2"))
    swap = Meddler(lambda _, answer: change(answer, "receipt", Receipt, lambda _: first))
    with network.client(transport=swap) as deceived:
        with pytest.raises(NodeError, match="another transfer"):
            deceived.submit(second.transfer)
        with pytest.raises(NodeError, match="another transfer"):
            deceived.receipt(second.transfer.order.id)


def test_a_stale_balance_is_passed_over(network, bank, shop):
    stale = {}

    def replay_twice(request, answer):
        if request.url.path.endswith(bank.account.hex()) and "proof" in answer:
            stale.setdefault("answers", [answer] * 3)
            return stale["answers"].pop() if stale["answers"] else answer
        return answer

    with network.client(transport=Meddler(replay_twice)) as client:
        client.pay(bank, shop, 10, "INV-1")
        assert client.account(bank.account).balance == 990


@pytest.mark.parametrize(
    "body", [b"<html>Bad gateway</html>", b"[]", b"[" * 100_000], ids=["page", "list", "deep"]
)
def test_a_timeout_names_each_node_and_its_failure(network, body):
    transport = httpx.MockTransport(lambda _: httpx.Response(502, content=body))
    with (
        Client(
            network.genesis, ["http://node.invalid"], timeout_s=2, transport=transport
        ) as client,
        pytest.raises(Timeout, match=r"node\.invalid: "),
    ):
        client.tip()
