"""Both clients give a text the same reference, and search for the same former spellings."""

import json
from hashlib import sha256
from uuid import uuid4

import pytest

from keyturn import Invalid
from keyturn.references import known_as
from local_network import REPOSITORY

CASES = json.loads((REPOSITORY / "golden/references.json").read_bytes())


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


def test_a_uuid_pays_once_in_any_spelling(client, bank, shop):
    uuid = uuid4()
    first = client.pay(bank, shop, 10, str(uuid))
    assert first.order.reference == uuid.bytes
    for spelling in (uuid, str(uuid).upper(), uuid.hex):
        assert client.pay(bank, shop, 10, spelling).order == first.order
