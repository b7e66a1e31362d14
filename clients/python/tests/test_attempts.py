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
    expected = {reference(number): (number - 1) // 100 for number in range(1, 1601)}
    attempts = Attempts(tmp_path, {})
    assert attempts.earliest({*expected, reference(1601)}) == expected
    assert all(attempts.earliest([it]) == {it: expected[it]} for it in expected)
    assert len(list(tmp_path.iterdir())) <= 5
