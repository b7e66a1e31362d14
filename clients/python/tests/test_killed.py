"""A payment whose call never learns its outcome, and whose block the nodes then prune."""

import errno
import json
import shutil
from dataclasses import replace
from itertools import permutations, product

import httpx
import pytest

from keyturn import KeyFileError, Order, Pay, Payment, Wallet
from keyturn.errors import OrdersPruned
from keyturn.parts import FileParts
from keyturn.sent import ZERO, SentOrder, hash_after
from keyturn.sent_store import SentStore
from keyturn.transfers import OUTCOMES
from keyturn.unanswered import Unanswered
from local_network import LocalNetwork, as_of_an_earlier_release
from test_pruning import new_wallet, prune


class KilledError(Exception):
    pass


class Dying(httpx.HTTPTransport):
    def handle_request(self, request):
        response = super().handle_request(request)
        if request.method == "POST" and request.url.path == "/v1/transfers":
            response.read()
            raise KilledError
        return response


def test_either_client_goes_on_after_a_killed_payment_is_pruned(tmp_path):
    options = ("--validators=1", "--body-blocks=1", "--protocol-version=4")
    network = LocalNetwork(tmp_path, *options, window_blocks=100)
    with network.running(), network.client() as client:
        wallets = [new_wallet(network, client, tmp_path / str(n)) for n in range(4)]
        shop, (settled, rejected, bulk, shared) = wallets[0].account, wallets
        with network.client(transport=Dying()) as dying:
            for wallet, amount in ((settled, 1), (rejected, 5000), (shared, 1)):
                with pytest.raises(KilledError):
                    dying.pay(wallet, shop, amount, "INV-1")
            with pytest.raises(KilledError):
                dying.pay_many(bulk, [Payment(shop, 1, f"P-{n}") for n in range(300)])
        prune(network, client)
        with network.client() as later:
            for wallet in (settled, rejected, bulk):
                assert later.pay(Wallet.load(wallet.directory), shop, 1, "INV-2").settled
        paying = ("--from", shared.directory, "--to", shop.hex(), "--amount=1")
        network.run("transfer", *paying, "--reference=INV-2")
        assert [client.account(it.account).balance for it in wallets[1:]] == [999, 699, 998]


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    options = ("--validators=1", "--body-blocks=1", "--protocol-version=4")
    with LocalNetwork(tmp_path_factory.mktemp("net"), *options, window_blocks=100).running() as it:
        yield it


class Meanwhile(httpx.HTTPTransport):
    def __init__(self, act):
        super().__init__()
        self.act = act

    def handle_request(self, request):
        if request.method == "POST":
            self.act()
        return super().handle_request(request)


class Forgetful(httpx.HTTPTransport):
    """A node that has pruned all orders below the height `first`."""

    def __init__(self, first):
        super().__init__()
        self.first = first

    def handle_request(self, request):
        is_history = request.url.path.endswith(("/statement", "/sent"))
        if is_history and int(request.url.params["from"]) < self.first:
            return httpx.Response(410, json={"error": {"code": "pruned", "message": ""}})
        response = super().handle_request(request)
        if request.url.path != "/v1/status":
            return response
        status = json.loads(response.read())
        status["earliest"]["bodies"] = self.first
        return httpx.Response(200, json=status)


def goes_on(network, wallet, first):
    with network.client(transport=Forgetful(first)) as later:
        return later.pay(Wallet.load(wallet.directory), wallet.account, 1, "LAST").settled


def test_a_killed_order_is_joined_with_later_ones_that_a_node_has(network, client, shop, tmp_path):
    bank = new_wallet(network, client, tmp_path / "bank")
    copy = Wallet.load(shutil.copytree(bank.directory, tmp_path / "copy"))
    with network.client(transport=Dying()) as dying, pytest.raises(KilledError):
        dying.pay(bank, shop, 1, "INV-1")
    assert goes_on(network, bank, client.pay(copy, shop, 1, "INV-2").height)


def test_a_record_gets_its_receipt_however_many_others_are_used_meanwhile(
    network, client, shop, tmp_path
):
    bank = new_wallet(network, client, tmp_path / "bank")
    others = [Wallet.load_test(network.directory / "net", n).account for n in range(1, 41)]

    def use_others():
        for other in others:
            busy.look_up(other, "INV-1")

    with network.client(transport=Meanwhile(use_others), patience_s=300) as busy:
        paid = busy.pay(bank, shop, 1, "INV-1")
    assert goes_on(network, bank, paid.height + 1)


def test_an_orders_note_stays_if_its_receipt_cannot_be_written(network, client, shop, tmp_path):
    bank = new_wallet(network, client, tmp_path / "bank")
    client.pay(bank, shop, 1, "INV-1")
    recent = bank.directory / "sent/recent"

    def block():
        if recent.is_file():
            recent.rename(tmp_path / "aside")
            recent.mkdir()

    with network.client(transport=Meanwhile(block)) as blocked:
        paid = blocked.pay(bank, shop, 1, "INV-2")
    recent.rmdir()
    (tmp_path / "aside").rename(recent)
    assert goes_on(network, bank, paid.height + 1)


def test_a_wallet_that_pays_on_through_version_4_keeps_a_record_that_leads_on(tmp_path):
    network = LocalNetwork(tmp_path, "--validators=1", "--protocol-version=3", window_blocks=2000)
    with network.running(), network.client() as client:
        bank = new_wallet(network, client, tmp_path / "bank")
        client.pay(bank, bank.account, 1, "BEFORE")
        network.enact("--protocol-version=4")
        paid = [client.pay(bank, bank.account, 1, f"AFTER-{n}") for n in range(4)]
        (bank.directory / "last-payment").unlink()
        assert goes_on(network, bank, paid[-1].height + 1)


def test_a_record_that_starts_after_a_transfer_with_no_reference_leads_on(
    network, client, tmp_path
):
    bank = new_wallet(network, client, tmp_path / "bank")
    network.run("transfer", "--from", bank.directory, "--to=test:1", "--amount=1")
    paid = client.pay(bank, bank.account, 1, "INV-1")
    (bank.directory / "last-payment").unlink()
    assert goes_on(network, bank, paid.height + 1)


def test_any_of_three_orders_are_found_in_any_order(tmp_path):
    unanswered = Unanswered(tmp_path)
    orders = [Order(ZERO, bytes([n]) * 16, 9, Pay(ZERO, 1)) for n in range(3)]
    for order in orders:
        unanswered.add(order, 1)
    for some in (it for count in (1, 2, 3) for it in permutations(orders, count)):
        truth = [SentOrder(0, 0, it.id, it.reference, OUTCOMES[None]) for it in some]
        assert unanswered.guess_path(ZERO, 1, hash_after(ZERO, truth), []) == truth
    unanswered.forget(9)
    assert unanswered.guess_path(ZERO, 1, hash_after(ZERO, truth), []) is None


def test_an_order_is_not_sent_if_a_full_disk_leaves_no_note_of_it(
    network, client, shop, tmp_path, monkeypatch
):
    def write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    bank = new_wallet(network, client, tmp_path / "bank")
    with monkeypatch.context() as full:
        full.setattr("keyturn.unanswered.write_summed", write)
        with pytest.raises(KeyFileError, match="not sent"):
            client.pay(bank, shop, 1, "INV-1")
    assert not client.pay(bank, shop, 1, "INV-1").earlier


def test_the_note_of_a_killed_submit_on_this_machine_is_used(network, client, shop, tmp_path):
    bank = new_wallet(network, client, tmp_path / "bank")
    copy = Wallet.load(shutil.copytree(bank.directory, tmp_path / "copy"))
    with network.client(transport=Dying()) as dying, pytest.raises(KilledError):
        dying.pay(copy, shop, 1, "INV-1")
    # Both clients write the same note.
    machine = client._queries.trust.record_on_machine(bank.account)
    shutil.copytree(copy.directory / "sent/unanswered", machine / "unanswered")
    assert goes_on(network, bank, client.tip().height + 1)


@pytest.mark.xfail(raises=OrdersPruned, strict=True)
def test_known_limit_an_earlier_record_with_a_spoiled_hash_leads_on_after_pruning(
    network, client, tmp_path
):
    bank = new_wallet(network, client, tmp_path / "bank")
    for name in ("INV-1", "INV-2"):
        client.pay(bank, bank.account, 1, name)
        (bank.directory / "last-payment").unlink()
    old = SentStore(FileParts(as_of_an_earlier_release(bank, network.genesis)))
    old.extend(held := old.coverage(), replace(held, sent_hash=b"\1" * 32), [])
    assert goes_on(network, bank, client.tip().height + 1)


def test_any_one_of_many_tries_of_each_payment_is_found(tmp_path):
    unanswered = Unanswered(tmp_path)
    tries = [
        [Order(ZERO, bytes([n]) * 16, 9 + it, Pay(ZERO, 1)) for it in range(8)] for n in (0, 1)
    ]
    for order in (*tries[0], *tries[1]):
        unanswered.add(order, 1)
    for some in (*product(*tries), *product(tries[1])):
        truth = [SentOrder(0, 0, it.id, it.reference, OUTCOMES[None]) for it in some]
        assert unanswered.guess_path(ZERO, 1, hash_after(ZERO, truth), []) == truth


def test_lost_tries_of_payments_that_have_settled_are_no_surprise(tmp_path):
    unanswered, truth = Unanswered(tmp_path), []
    for n in range(9):
        lost, retry = (Order(ZERO, bytes([n]) * 16, it, Pay(ZERO, 1)) for it in (9, 10))
        unanswered.add(lost, 1)
        height, settled = (1, retry) if n < 8 else (0, lost)
        truth.append(SentOrder(height, 0, settled.id, settled.reference, OUTCOMES[None]))
    assert unanswered.guess_path(ZERO, 1, hash_after(ZERO, truth), truth[:8]) == truth
