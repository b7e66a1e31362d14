"""A wallet's record of the references that it has signed."""

from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

from keyturn.attempts import Attempts


def reference(number):
    return sha256(number.to_bytes(8, "little")).digest()[:16]


def test_writers_that_race_lose_no_attempt_and_leave_few_files(tmp_path):
    def add(height):
        numbers = range(height * 100, height * 100 + 101)
        Attempts(tmp_path, {}).add((reference(number), height) for number in numbers)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add, range(16)))
    added = [(reference(at * 100 + n), at) for at in range(16) for n in range(101)]
    attempts = Attempts(tmp_path, {})
    assert sorted(attempts.heights({*dict(added), reference(1601)})) == sorted(added)
    assert all(it in attempts.heights([it[0]]) for it in added)
    assert len(list(tmp_path.glob("*.run"))) <= 5
