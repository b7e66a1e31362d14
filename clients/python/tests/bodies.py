"""Reads a node's block bodies, and puts their signed transfers together again."""

from dataclasses import replace

import httpx

from keyturn import Details, Order, Transfer, decode_frames, encode
from keyturn.bodies import Body, OfBulk


def signed_transfers(body):
    """Each signed transfer, with those of its members that got an outcome."""
    rest = list(body.transfers)
    for witness in body.signatures.witnesses:
        count = witness.members - len(witness.dropped) if isinstance(witness, OfBulk) else 1
        listed, rest = rest[:count], rest[count:]
        orders = [it.transfer.order for it in listed]
        for dropped in getattr(witness, "dropped", ()):
            member = replace(orders[0], reference=dropped.reference, action=dropped.pay)
            member = replace(member, details=getattr(dropped, "details", Details()))
            orders.insert(dropped.place, member)
        order = Order.bulk(orders) if isinstance(witness, OfBulk) else orders[0]
        yield Transfer(order, witness.signatures), listed
    assert rest == []


def post(url, transfer):
    body = {"transfers": [encode(transfer).hex()]}
    return httpx.post(f"{url}/v1/transfers", json=body, trust_env=False, timeout=300).json()


def bodies(network, first, last):
    while first <= last:
        path = f"/v1/archive/bodies?from={first}&to={last}"
        for body in decode_frames(Body, network.observe(path).content):
            yield first, body
            first += 1
