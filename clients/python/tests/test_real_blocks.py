"""Rival orders race through four nodes, and their blocks are held to the specification."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from bodies import bodies, post, signed_transfers
from keyturn import (
    Invalid,
    Joint,
    JointSigner,
    Open,
    Order,
    Pay,
    Payment,
    Reason,
    Signer,
    Transfer,
    Wallet,
    encode,
)
from keyturn.bodies import OfBulkWithDetails
from keyturn.controls import Accept, Notice
from keyturn.owners import digest_statement, join_parts
from keyturn.sent import ZERO, Sent, link
from keyturn.transfers import LONG_WINDOWS
from local_network import LocalNetwork


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """Of protocol version 4, which this client only reads."""
    with LocalNetwork(tmp_path_factory.mktemp("network"), version=4, release=True).running() as it:
        yield it


def test_rival_orders_take_effect_only_as_the_specification_says(network, client, bank, tmp_path):
    random, genesis = Random(4), network.genesis
    holders = [Wallet.create(tmp_path / it, it) for it in ("classical", "hybrid", "lattice")]
    signers = [holder.signer(holder.keys) for holder in holders]
    joint, sole = Joint.of(2, [signer.keys for signer in signers]), signers[1]
    owners = {owner.account_id: owner for owner in (joint, sole.keys)}
    first = client.tip().height
    for it in owners.values():
        order = Order(bank.account, it.account_id[:16], first + 200, Open(it, 100))
        post(network.urls[0], order.sign(bank.signer(bank.keys), genesis.hash))

    def draw_rival(account, stale):
        after = random.choice([None, account.sent.hash, account.sent.hash, stale])
        return draw(account, after, 1 if after is None else random.choice([1, 500, 600]))

    def draw(account, after, windows):
        blocks = windows * genesis.window_blocks
        members = [
            Order(account.id, random.randbytes(16), account.height + blocks, pay, after=after)
            for pay in (Pay(bank.account, random.randrange(3)) for _ in range(random.randint(1, 3)))
        ]
        order = members[0] if len(members) == 1 else Order.bulk(members)
        if account.keys == joint:
            return order.sign(JointSigner(joint, *random.sample(signers, 2)), genesis.hash)
        if random.random() < 0.5:
            return order.sign(sole, genesis.hash)
        statement = digest_statement(sole.keys, "transfer", encode(order))
        return Transfer(
            order, join_parts(sole.keys, {0: sole.sign(genesis.hash, "digest", statement)})
        )

    with ThreadPoolExecutor(8) as pool:
        stale = dict.fromkeys(owners, ZERO)
        # However the races end, each account has a long order.
        for account in map(client.account, owners):
            post(network.urls[0], draw(account, ZERO, 500))
        for _ in range(12):
            accounts = [client.account(account) for account in owners]
            rivals = [draw_rival(it, stale[it.id]) for it in accounts for _ in network.urls]
            stale = {it.id: it.sent.hash for it in accounts}
            list(pool.map(post, network.urls * 2, rivals))

    for account in map(client.account, owners):
        sent, kinds = Sent(0, ZERO, 0), Counter()
        for height, body in bodies(network, first, account.height):
            before = sent
            for transfer, listed in signed_transfers(body):
                if (order := transfer.order).sender != account.id:
                    continue
                transfer.check(account.keys, genesis.hash, 4)
                windows = 1 if order.after is None else LONG_WINDOWS
                assert height <= order.last_valid <= height + windows * genesis.window_blocks
                assert order.after is None or (order.after, sent) == (before.hash, before)
                kinds[order.after is None] += 1
                for it in listed:
                    member = it.transfer.order
                    hashed = link(sent.hash, member.id, member.reference, it.outcome)
                    sent = Sent(sent.count + 1, hashed, height)
        assert (account.sent, len(kinds)) == (sent, 2)


@pytest.mark.parametrize(("threshold", "count"), [(5, 6), (6, 6), (1, 7)])
def test_the_chain_and_the_client_agree_on_which_holders_fit(
    network, client, bank, threshold, count
):
    holders = (Signer.generate("ml-dsa-87").keys for _ in range(count))
    joint = Joint(threshold, tuple(sorted(holders, key=lambda it: it.keys[0].key)))
    order = Order(bank.account, bytes(16), client.tip().height + 200, Open(joint, 1))
    post(network.urls[0], order.sign(bank.signer(bank.keys), network.genesis.hash))
    if threshold == 5:
        joint.check_size(client.verifier.schedule.newest.version)
        assert client.account(joint.account_id).keys == joint
    else:
        with pytest.raises(Invalid, match="do not fit"):
            joint.check_size(client.verifier.schedule.newest.version)
        assert client.receipt(order.id, allow_rejected=True).reason is Reason.BAD_KEYS


def test_notices_and_bulks_with_details_are_signed_as_version_5_says(tmp_path):
    network = LocalNetwork(tmp_path, "--validators=1")
    with network.running(), network.client() as client:
        bank, genesis = network.fund(tmp_path / "bank"), network.genesis
        network.enact("--block-ms=120")
        payments = [Payment(bank.account, 1, name, f"memo of {name}") for name in "ABC"]
        client.pay(bank, *payments[1])
        last = client.pay_many(bank, payments)[0].height
        blocks, committee = dict(bodies(network, 1, last)), client.verifier.schedule.newest
    ((bulk, listed),) = signed_transfers(blocks[last])
    (witness,) = blocks[last].signatures.witnesses
    bulk.check(bank.keys, genesis.hash, 5)
    assert (type(witness), len(listed)) == (OfBulkWithDetails, 2)
    accepted = set()
    for height, control in ((h, it) for h, body in blocks.items() for it in body.controls):
        if isinstance(notice := control.request, Notice):
            control.check_notice(committee.members[0].keys, genesis.hash)
            assert (control.sequence, 0 < height - notice.after <= 20) == (0, True)
            accepted |= {notice.word.candidate} if isinstance(notice.word, Accept) else set()
    assert accepted == {committee.hash}
