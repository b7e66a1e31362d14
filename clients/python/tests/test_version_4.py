"""The verifier gives the specification's worked example of version 4, and refuses what it refuses."""

import re
from dataclasses import replace
from hashlib import sha256

import pytest

from keyturn import Invalid, Keys, Order, Outcome, Pay, Signer, Suite, Transfer, decode, encode
from keyturn.accounts import AccountProof
from keyturn.committee import Committee, Member
from keyturn.encoding import U32
from keyturn.keys import PublicKey
from keyturn.owners import Joint, digest_statement, join_parts
from keyturn.schemes import ED25519, find_scheme
from keyturn.sent import ZERO, link
from local_network import REPOSITORY

PAGE = (REPOSITORY / "docs/specification/example.md").read_text()
TEXT = PAGE.split("`version` of 4 gives")[1]
EXAMPLE = {
    name: bytes.fromhex(value) for name, value in re.findall(r"([a-z ]+):([0-9a-f\s]+);", TEXT)
}
NETWORK, TRANSFER = EXAMPLE["genesis hash"], decode(Transfer, EXAMPLE["transfer"])
SIGNERS = [Signer(ED25519.from_seed(sha256(encode(n, U32)).digest())) for n in range(3)]
JOINT = Joint.of(2, [signer.keys for signer in SIGNERS])


def parts(order, owner=JOINT):
    statement = digest_statement(owner, "transfer", encode(order))
    holders = (signer for signer in SIGNERS if signer.keys in owner.holders)
    return {owner.holders.index(it.keys): it.sign(NETWORK, "digest", statement) for it in holders}


def blank(number, suite):
    schemes = map(find_scheme, Suite.parse(suite).schemes)
    return Keys(tuple(PublicKey(it.id, bytes([number]) * it.key_bytes) for it in schemes))


def test_the_worked_example():
    assert JOINT.account_id == EXAMPLE["id of the joint account"]
    statement = digest_statement(JOINT, "transfer", encode(TRANSFER.order))
    assert SIGNERS[0].keys.message(NETWORK, "digest", statement) == EXAMPLE["signed message"]
    TRANSFER.check(JOINT, NETWORK, 4)
    first, second = TRANSFER.order.members()
    assert second.id == EXAMPLE["id of its second member"]
    assert Order.bulk([first, second]) == TRANSFER.order

    proof, sent = decode(AccountProof, EXAMPLE["proof of the joint account"]), ZERO
    assert encode(proof) == EXAMPLE["proof of the joint account"]
    assert (proof.keys, proof.state.root) == (JOINT, EXAMPLE["state root"])
    proof.state.accounts.check(proof.leaf(short=True), proof.position, proof.path)
    for member in (first, second):
        sent = link(sent, member.id, member.reference, Outcome())
    assert (proof.sent.count, proof.sent.hash, proof.sent.height) == (2, sent, 2)


def test_a_witness_has_exactly_the_threshold_of_holders_in_order():
    signed = parts(TRANSFER.order)
    for numbers, problem in (
        ((0,), "too few"),
        ((1, 1), "do not rise"),
        ((2, 1), "do not rise"),
        ((0, 1, 2), "more holders"),
    ):
        signatures = b"".join(bytes([number]) + signed[number] for number in numbers)
        with pytest.raises(Invalid, match=problem):
            replace(TRANSFER, signatures=signatures).check(JOINT, NETWORK, 4)
    replace(TRANSFER, signatures=join_parts(JOINT, signed)).check(JOINT, NETWORK, 4)


def test_a_part_serves_no_other_owner_or_order():
    laxer = replace(JOINT, threshold=1)
    with pytest.raises(Invalid, match="bad ed25519 signature"):
        Transfer(TRANSFER.order, join_parts(laxer, parts(TRANSFER.order))).check(laxer, NETWORK, 4)
    with pytest.raises(Invalid, match="bad ed25519 signature"):
        replace(TRANSFER, order=replace(TRANSFER.order, after=None)).check(JOINT, NETWORK, 4)


def test_the_new_forms_count_only_from_version_4():
    keys = SIGNERS[0].keys
    order = Order(keys.account_id, bytes(16), 10, Pay(ZERO, 1))
    by_digest = Transfer(order, join_parts(keys, parts(order, keys)))
    for transfer in (by_digest, replace(order, after=ZERO).sign(SIGNERS[0], NETWORK)):
        transfer.check(keys, NETWORK, 4)
        with pytest.raises(Invalid, match=r"version 4|not of the suite"):
            transfer.check(keys, NETWORK, 3)


def test_a_joint_owner_has_one_encoding():
    a, b, c = JOINT.holders
    for threshold, holders, problem in (
        (1, (a,), "2 to 8"),
        (0, (a, b), "threshold"),
        (3, (a, b), "threshold"),
        (2, (b, a, c), "not in order"),
        (2, (a, a), "same key"),
        (1, (Keys(()), a), "no key"),
    ):
        with pytest.raises(Invalid, match=problem):
            decode(Joint, bytes([0xFD, threshold]) + encode(holders, tuple[Keys, ...]))


def test_holders_must_be_able_to_replace_themselves():
    fast = "slh-dsa-sha2-128f"
    for threshold, count, suite in ((8, 8, "hybrid"), (6, 6, "ml-dsa-87"), (5, 8, fast)):
        Joint.of(threshold, [blank(number, suite) for number in range(count)])
    for threshold, count, suite in ((1, 7, "ml-dsa-87"), (6, 6, fast)):
        with pytest.raises(Invalid, match="do not fit"):
            Joint.of(threshold, [blank(number, suite) for number in range(count)])
    mixed = Joint.of(2, [blank(1, "ml-dsa-87"), blank(2, "lattice"), blank(3, "hybrid")])
    assert str(mixed.suite) == "ed25519+ml-dsa-65"


@pytest.mark.parametrize(
    ("version", "suite", "shared", "is_valid"),
    [
        (4, "hybrid", 0, True),
        (3, "hybrid", 0, False),
        (4, "hybrid", 1, False),
        (4, "classical", 0, False),
    ],
)
def test_only_classical_keys_may_repeat_in_a_committee(version, suite, shared, is_valid):
    first, second = (list(Signer.generate(suite).keys.keys) for _ in range(2))
    second[shared] = first[shared]
    members = (Member(0, "a", 1, Keys(tuple(first))), Member(1, "b", 1, Keys(tuple(second))))
    committee = Committee(1, 10, version, Suite.parse(suite), members)
    if is_valid:
        committee.check()
    else:
        with pytest.raises(Invalid, match="appears twice"):
            committee.check()
