"""Calls that submit the same transfer take turns."""

import time
from concurrent.futures import ThreadPoolExecutor

from keyturn.anchors import AnchorFile


def test_however_many_calls_overlap_only_one_has_the_turn(tmp_path):
    file, inside = AnchorFile(tmp_path, bytes(32)), set()

    def take_turn(number):
        with file.turn_to_submit("transfer"):
            inside.add(number)
            time.sleep(0.01)
            count = len(inside)
            inside.remove(number)
        return count

    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(take_turn, range(40))) == {1}
