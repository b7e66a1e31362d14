"""A merchant's program takes only its own payment for paid."""

import pickle

import pytest

from keyturn import Invalid, Reason, Rejected, Verifier


def test_the_receipt_of_a_rejected_payment_raises_unless_that_is_allowed(
    network, client, bank, shop
):
    receipt, verifier = client.pay(bank, shop, 5000, "X"), Verifier(network.genesis)
    with pytest.raises(Rejected, match="insufficient_funds"):
        verifier.verify(receipt.proof)
    with pytest.raises(Rejected) as raised:
        client.receipt(receipt.order.id)
    assert pickle.loads(pickle.dumps(raised.value)).receipt == receipt
    assert client.receipt(receipt.order.id, allow_rejected=True) == receipt
    outcome = verifier.verify(receipt.proof, allow_rejected=True).outcome
    assert outcome.reason is Reason.INSUFFICIENT_FUNDS


def test_a_receipt_fails_for_other_terms_than_its_own(network, client, bank, shop):
    receipt, verifier = client.pay(bank, shop, 1, "X"), Verifier(network.genesis)
    terms = {"sender": bank.account, "reference": "X", "to": shop, "amount": 1}
    assert verifier.verify(receipt.proof, **terms).outcome.settled
    for other, cause in (
        ({"sender": shop}, "sender"),
        ({"reference": "Y"}, "reference"),
        ({"to": bank.account}, "receiver"),
        ({"amount": 900}, "amount"),
        ({"amount": 0}, "amount"),
    ):
        with pytest.raises(Invalid, match=cause):
            verifier.verify(receipt.proof, **terms | other)
    with pytest.raises(Invalid, match="receiver"):
        client.receipt(receipt.order.id, to=bank.account, amount=1)
