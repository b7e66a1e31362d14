"""The client against nodes that die, freeze, lose answers or lie."""

import itertools
import socket
import threading
import time
from contextlib import suppress
from dataclasses import replace

import httpx
import pytest

from keyturn import Client, NodeError, Outcome, Receipt, Timeout, decode, encode
from keyturn.accounts import AccountProof, StatementPage
from local_network import Meddler, Why, on_open_network


def change(answer, field, kind, how):
    if "results" in answer:
        return {"results": [change(result, field, kind, how) for result in answer["results"]]}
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
        assert not checker.receipt(receipt.order.id, allow_rejected=True).settled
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
        # The nodes' proofs from the log are left alone.
        assert deceived.submit(second.transfer).order == second.transfer.order
        with pytest.raises(NodeError, match="another transfer"):
            deceived.receipt(second.transfer.order.id)

    entries = []

    def swap_entries(request, answer):
        """Every look-up in the log gets the answer of the first."""
        if not request.url.path.endswith("/entry"):
            return change(answer, "receipt", Receipt, lambda _: second if not entries else first)
        entries.append(answer)
        return entries[0]

    with network.client(transport=Meddler(swap_entries)) as deceived:
        assert deceived.submit(first.transfer).order == first.transfer.order
        assert entries
        with pytest.raises(NodeError, match="says nothing of this order"):
            deceived.submit(second.transfer)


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


def test_a_new_client_takes_the_newest_state_that_any_node_proves(network, client, bank, shop):
    """The first node is cut off: it repeats its old answers, and does not know that they are old."""
    old = {}

    def cut_off(request, answer):
        is_first = str(request.url).startswith(network.urls[0])
        return old.setdefault(str(request.url), answer) if is_first else answer

    def fresh(urls=network.urls[:2]):
        return network.client(nodes=urls, transport=Meddler(cut_off))

    # A client each, since one that has seen a later block would refuse a repeated answer.
    with fresh(network.urls[:1]) as a, fresh(network.urls[:1]) as b, fresh(network.urls[:1]) as c:
        assert a.account(bank.account).balance == 1000
        b.statement(bank.account), c.tip()
    receipt = client.pay(bank, shop, 10, "INV-1")
    with network.client(nodes=network.urls[1:2]) as second:
        second.header(receipt.height)
    with fresh() as a, fresh() as b, fresh() as c:
        account = a.account(bank.account)
        assert (account.balance, b.statement(bank.account).closing_balance) == (990, 990)
        assert account.time_ms == client.header(account.height).time_ms
        assert c.tip().height >= receipt.height


def test_a_halted_network_gives_its_last_balance_only_on_request(network, bank):
    with network.client(timeout_s=3) as impatient, network.client() as patient:
        balance = patient.account(bank.account).balance
        network.localnet("pause", 2, 3)
        try:
            for url in network.urls[:2]:
                while httpx.get(f"{url}/readyz", trust_env=False, timeout=300).is_success:
                    time.sleep(0.2)
            with pytest.raises(Timeout):
                impatient.account(bank.account)
            assert patient.account(bank.account, stale=True).balance == balance
        finally:
            network.localnet("resume", 2, 3)
            network.localnet("up")


@on_open_network(Why.OTHER_NETWORK)
def test_a_node_of_another_network_is_not_taken_for_a_missing_account(network):
    other = replace(network.genesis, name="other")
    with (
        Client(other, network.urls, timeout_s=300) as client,
        pytest.raises(NodeError, match="another genesis"),
    ):
        client.account(bytes(32))


def test_a_balancer_whose_other_node_is_a_block_behind_fails_nothing(network, bank, shop):
    asked = set()

    def lag(request, answer):
        """Each thing is first asked of the node that does not have it yet."""
        if request.method == "GET" and str(request.url) not in asked:
            asked.add(str(request.url))
            return {"error": {"code": "not_found", "message": "not yet"}}
        return answer

    with network.client(nodes=network.urls[:1], transport=Meddler(lag)) as client:
        receipt = client.pay(bank, shop, 10, "INV-1")
        assert client.receipt(receipt.order.id).settled


def test_a_node_that_drips_its_headers_is_passed_over(network, bank, shop):
    done = threading.Event()

    def drip(connection):
        with connection, suppress(OSError):
            connection.sendall(b"HTTP/1.1 200 OK\r\nX: ")
            while not done.wait(0.05):
                connection.sendall(b"x")

    def serve():
        with suppress(OSError):
            while True:
                threading.Thread(target=drip, args=(server.accept()[0],), daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, daemon=True).start()
        dripping = f"http://127.0.0.1:{server.getsockname()[1]}"
        with (
            Client(network.genesis, [dripping], timeout_s=0.5) as alone,
            network.client(nodes=[dripping, *network.urls]) as client,
        ):
            with pytest.raises(Timeout, match="too slow"):
                alone.tip()
            assert client.pay(bank, shop, 10, "INV-1").settled
            assert client.account(bank.account).balance == 990
        done.set()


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
