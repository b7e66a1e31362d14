"""What version 0.1 paid with a padded reference is found by the trimmed one."""

from dataclasses import replace
from hashlib import sha256

import pytest

from keyturn import Invalid, Payment
from local_network import LocalNetwork


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    options = ("--validators=1", "--protocol-version=1")
    with LocalNetwork(tmp_path_factory.mktemp("network"), *options).running() as network:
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
