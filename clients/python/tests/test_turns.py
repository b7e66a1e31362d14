"""Calls that submit the same transfer take turns."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from keyturn import Timeout, files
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


def test_calls_on_one_machine_hold_different_slots(tmp_path):
    file = AnchorFile(tmp_path, bytes(32))
    with ExitStack() as held:
        assert {held.enter_context(file.slot(20)) for _ in range(20)} == {*range(20)}


def test_a_paused_process_does_not_hold_up_a_call_for_ever(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "_LOCK_PATIENCE_S", 0.1)
    turn = AnchorFile(tmp_path, bytes(32)).turn_to_submit
    with turn("draft"), pytest.raises(Timeout, match="still sending"), turn("draft"):
        pass
