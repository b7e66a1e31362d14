"""What version 0.1 paid with a padded reference is found by the trimmed one."""

import time
from dataclasses import replace
from hashlib import sha256

import pytest

from keyturn import Client, Invalid, Payment, Wallet, columns
from local_network import LocalNetwork, Replayer
from spoiling import Spoiler
from test_payments import wait_for


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with LocalNetwork(
        tmp_path_factory.mktemp("network"), "--validators=1", version=1
    ).running() as network:
        yield network


def test_a_trimmed_reference_finds_what_was_paid_from_a_column_of_any_width(
    network, client, bank, shop
):
    texts = ("INV-0".ljust(9), "INV-1".rjust(35), "INV-2".ljust(140))
    client.pay_many(bank, [Payment(shop, 1, sha256(it.encode()).digest()[:16]) for it in texts])
    assert client.pay(bank, shop, 1, "INV-0").earlier
    assert len(client.look_up(bank.account, "INV-1")) == 1
    rows = [Payment(shop, 1, f"INV-{n}") for n in range(20)]
    draft = client.draft(bank, rows[:4])
    (line,) = draft.payments
    forged = replace(draft, payments=(line._replace(reference="INV-2"),))
    with pytest.raises(Invalid, match="had an outcome"):
        forged.sign(bank, network.genesis)
    with pytest.raises(Invalid, match="had an outcome"):
        client.sign_draft(forged, bank)
    assert sum(it.earlier for it in client.pay_many(bank, rows)) == 3
    assert client.account(bank.account).balance == 980


def pay_as_version_0_1(network, bank, shop, *texts):
    """It leaves no trace in the wallet or on the machine."""
    payments = [Payment(shop, 1, sha256(it.encode()).digest()[:16]) for it in texts]
    with network.client(remember=False) as client:
        return client.pay_many(Wallet(bank.signer(bank.keys)), payments)


def test_a_reference_finds_what_was_paid_with_a_space_and_quotes(network, client, bank, shop):
    pay_as_version_0_1(network, bank, shop, ' "INV-1"')
    assert client.pay(bank, shop, 1, "INV-1").earlier


def test_a_trimmed_reference_finds_what_was_paid_with_the_end_of_its_line(
    network, client, bank, shop
):
    texts = ("INV-0   \n", "INV-1   \r\n", "  INV-2\r", "INV-3\r", "INV-4\t", " INV-5 ")
    pay_as_version_0_1(network, bank, shop, *texts)
    assert all(client.pay(bank, shop, 1, it.strip()).earlier for it in texts)


def test_one_nodes_old_state_hides_no_former_spelling(network, bank, shop):
    replayer = Replayer(network, bank.account)
    pay_as_version_0_1(network, bank, shop, "INV-1 ")
    with (
        Spoiler(network.urls[0]) as honest,
        Client(
            network.genesis,
            [*network.urls, honest.url],
            transport=replayer,
            patience_s=60,
            timeout_s=300,
        ) as deceived,
    ):
        assert deceived.pay(bank, shop, 1, "INV-1").earlier


def test_columns_are_searched_again_after_an_attempt_has_expired(network, bank, shop):
    class Lagging(Replayer):
        def handle_request(self, request):
            response = super().handle_request(request)
            if request.url.path == f"/v1/accounts/{bank.account.hex()}":
                self.catch_up()
            return response

    lagging = Lagging(network, bank.account)
    (paid,) = pay_as_version_0_1(network, bank, shop, "INV-1     ")
    with network.client(remember=False) as client:
        wait_for(client, paid.height + network.genesis.window_blocks)
    with network.client(transport=lagging) as client:
        assert client.pay(bank, shop, 1, "INV-1").earlier


def test_a_long_search_does_not_use_up_the_time_to_send_a_draft(
    network, client, bank, shop, monkeypatch
):
    draft = client.sign_draft(client.draft(bank, [Payment(shop, 1, "INV-1")]), bank)
    in_columns = columns.in_columns
    monkeypatch.setattr(columns, "in_columns", lambda text: time.sleep(11) or in_columns(text))
    with Client(network.genesis, network.urls, timeout_s=10) as hasty:
        assert len(hasty.submit_draft(draft)) == 1
