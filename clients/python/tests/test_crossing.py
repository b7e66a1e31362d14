"""A wallet pays on while its network raises the protocol version from 4 to 5."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from hashlib import sha256
from itertools import count

import pytest

from keyturn import AlteredDraft, Invalid, Payment, Voided, Wallet
from local_network import LocalNetwork
from test_version_5 import offline, outwait_the_window


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """It was founded under version 2, when `busy` paid as release 0.1 did."""
    directory = tmp_path_factory.mktemp("network")
    network = LocalNetwork(directory, "--validators=1", version=2, window_blocks=60)
    with network.running(), network.client(remember=False) as client, ThreadPoolExecutor() as pool:
        network.busy = busy = network.fund(directory / "busy")
        client.pay(busy, busy.account, 1, sha256(b"PADDED   ").digest()[:16])
        network.enact("--protocol-version=4")
        with pytest.raises(Invalid, match="needs protocol version 5"):
            client.pay(busy, busy.account, 1, "EARLY", "a memo")
        network.short = client.draft(busy, [Payment(busy.account, 1, "SHORT")])
        chained = client.draft(busy, [Payment(busy.account, 1, "CHAINED")], valid_hours=1)
        network.chained = offline(chained, client, busy)
        raising, network.crossing = pool.submit(network.enact, "--protocol-version=5"), []
        for number in count():
            is_last = raising.done()
            network.crossing.append(Payment(busy.account, 1, f"CROSSING-{number}"))
            assert all(it.settled for it in client.pay_many(busy, network.crossing[-3:]))
            if is_last:
                break
        raising.result()
        outwait_the_window(client)
        yield network


def test_no_payment_is_lost_or_doubled_across_the_activation(network, client):
    keys_alone = Wallet(network.busy.signer(network.busy.keys))
    payments = [*network.crossing, Payment(network.busy.account, 1, "PADDED")]
    assert all(it.earlier for it in client.pay_many(keys_alone, payments))
    assert {len(client.look_up(keys_alone.account, it.reference)) for it in payments} == {1}


def test_a_state_from_before_the_activation_does_not_pass_as_frozen(network, client):
    with pytest.raises(AlteredDraft, match="before protocol version 5"):
        offline(replace(network.short, long=True), client, network.busy)


def test_a_draft_of_version_4_is_void(network, client):
    for use in (client.check_draft, client.submit_draft):
        with pytest.raises(Voided, match="before protocol version 5"):
            use(network.chained)
    with pytest.raises(Invalid, match="can be withdrawn"):
        client.draft_cancel(network.chained)
    paid = client.pay(network.busy, network.busy.account, 1, "CHAINED")
    assert client.submit_draft(network.chained) == [paid]
