"""From protocol version 6, the committee that takes over lacks the keys that were declined."""

from types import SimpleNamespace

import pytest

from faultcheck.judge.candidacies import Candidacy
from faultcheck.judge.handovers import check_takeover
from keyturn import Invalid
from keyturn.committee import Committee, Member
from keyturn.controls import Accept, Applied, Decline, Register
from keyturn.keys import Keys, PublicKey, Suite

EPOCH = 20


def key(number):
    return PublicKey(1, bytes([number]) * 32)


def judge(version, keys_in_force, is_silent=False):
    """Validators 0 and 1 rotate to the keys 10 and 11. The first accepts, and the second declines."""

    def committee(number, keys):
        members = tuple(Member(n, f"op{n}", 1, Keys((key(it),))) for n, it in enumerate(keys))
        return Committee(number, number * EPOCH, version, Suite((1,)), members)

    old, candidate = committee(0, [0, 1]), committee(1, [10, 11])
    new = committee(1, keys_in_force)
    registrations = [
        SimpleNamespace(validator=n, request=Register(key(10 + n), b""), ruling=Applied())
        for n in (0, 1)
    ]
    facts = SimpleNamespace(
        genesis=SimpleNamespace(epoch_blocks=EPOCH),
        schedule=SimpleNamespace(committee=lambda height: old if height < EPOCH else new),
        controls=list(enumerate(registrations, 1)),
        notices=lambda _: [],
    )
    answers = {0: Accept(candidate.hash, None), 1: Decline(candidate.hash)}
    if is_silent:
        del answers[1]
    check_takeover(facts, Candidacy(EPOCH, answers=answers))


@pytest.mark.parametrize(("version", "keys"), [(5, [10, 11]), (6, [10, 1])])
def test_the_right_committee_passes(version, keys):
    judge(version, keys)


@pytest.mark.parametrize(
    ("version", "keys", "words"),
    [
        (5, [10, 1], "did not take over"),
        (6, [0, 1], "did not take over"),
        (6, [10, 11], "declined"),
    ],
)
def test_any_other_fails(version, keys, words):
    with pytest.raises(Invalid, match=words):
        judge(version, keys)


def test_a_silent_member_gets_the_candidates_key():
    judge(6, [10, 11], is_silent=True)
    with pytest.raises(Invalid, match="did not take over"):
        judge(6, [10, 1], is_silent=True)
