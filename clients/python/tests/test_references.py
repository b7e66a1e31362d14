"""Both clients give a text the same reference, and search for the same former spellings."""

import json
from hashlib import sha256
from uuid import uuid4

import pytest

from keyturn import Invalid, Pay
from keyturn.references import known_as
from local_network import REPOSITORY
from test_payments import signed

CASES = json.loads((REPOSITORY / "golden/references.json").read_bytes())

pytestmark = pytest.mark.versions(4, None)


def hashed(text):
    return sha256(text.encode()).digest()[:16]


@pytest.mark.parametrize("case", CASES, ids=lambda case: ascii(case["text"]))
def test_a_text_has_the_reference_and_the_former_spellings_that_its_case_lists(case):
    if case["reference"] is None:
        with pytest.raises(Invalid, match="not printable ASCII"):
            known_as(case["text"])
        return
    reference, *former = known_as(case["text"])
    assert reference.hex() == case["reference"]
    assert sorted(former) == sorted(map(hashed, case["former"]))


@pytest.mark.versions(4)
def test_what_release_0_1_paid_with_white_space_is_not_paid_again(network, client, bank, shop):
    names = ["INV-8\n", "\tINV-9", "INV-10 "]
    first = [client.pay(bank, shop, 1, hashed(name)).order.id for name in names]
    transfer = ("transfer", "--from", bank.directory, "--to=test:1", "--amount=1", "--reference")
    assert [network.run(*transfer, name)["id"] for name in names] == [it.hex() for it in first]
    assert [client.pay(bank, shop, 1, name).order.id for name in names] == first
    (file := bank.directory.parent / "pay.csv").write_text(
        f"to,amount,reference\n{shop.hex()},1,INV-8\n{shop.hex()},1,INV-10 \n"
    )
    network.run("pay", file, "--from", bank.directory)
    assert client.account(bank.account).balance == 997


@pytest.mark.versions(4)
def test_a_uuid_pays_once_in_any_spelling_also_after_a_hashed_payment(client, bank, shop):
    new, old = uuid4(), uuid4()
    hashed = sha256(str(old).upper().encode()).digest()[:16]
    first = {new: client.pay(bank, shop, 10, str(new)), old: client.pay(bank, shop, 10, hashed)}
    assert first[new].order.reference == new.bytes
    for uuid, receipt in first.items():
        for spelling in (uuid, str(uuid), str(uuid).upper(), uuid.hex):
            assert client.pay(bank, shop, 10, spelling).order == receipt.order
    assert client.account(bank.account).balance == 980
    again = client.submit(signed(client, bank, Pay(shop, 10), old))
    assert [r.order for r in client.look_up(bank.account, old)] == [first[old].order, again.order]
