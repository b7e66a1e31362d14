"""The index of dated references outlasts damage and forks."""

import os
import sqlite3
import threading
from contextlib import closing, suppress

import pytest

from keyturn.checked_map import CheckedMap
from keyturn.names import UsedNames


def test_no_flipped_bit_hides_or_changes_an_entry(tmp_path):
    file, names = tmp_path / "map", [b"%d" % it for it in range(12)]
    with closing(sqlite3.connect(file)) as db, db:
        db.execute("PRAGMA page_size = 512")
        for name in names:
            CheckedMap(db).put(name, name)
        assert CheckedMap(db).get(b"other") is None
    whole, refusals = file.read_bytes(), 0
    for at in range(len(whole)):
        file.write_bytes(whole[:at] + bytes([whole[at] ^ 1 << at % 8]) + whole[at + 1 :])
        refusals += 1
        with suppress(sqlite3.Error, UnicodeError), closing(sqlite3.connect(file)) as db:
            found = [CheckedMap(db).get(name) for name in names]
            # An index that has lost everything has lost its marks too, and is read anew.
            assert found in (names, [None] * len(names)), at
            refusals -= 1
    assert refusals > 12 * 32


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_fork_waits_until_no_thread_is_in_the_index(tmp_path):
    entered, forking, left = threading.Event(), threading.Event(), []
    index = UsedNames(tmp_path / "names", allows_pruned=False)

    def work(_):
        entered.set()
        # A fork that does not wait ends this sooner.
        left.append(forking.wait(0.5))

    thread = threading.Thread(target=index._use, args=(work,))
    thread.start()
    entered.wait()
    if not (child := os.fork()):
        os._exit(not left)
    forking.set()
    thread.join()
    assert os.waitpid(child, 0)[1] == 0
