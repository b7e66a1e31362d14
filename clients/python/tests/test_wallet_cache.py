"""Paying once reads only what is new, and no state of the wallet's cache pays twice."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from keyturn import Payment, Wallet
from local_network import Counter, LocalNetwork, as_of_an_earlier_release
from test_payments import wait_for


@pytest.fixture(scope="module", params=[3, 4])
def network(request, tmp_path_factory):
    """The cache is tied to the chain by the statement in one version, and by the sent record in the other."""
    version = f"--protocol-version={request.param}"
    with LocalNetwork(tmp_path_factory.mktemp("network"), version).running() as network:
        yield network


@pytest.fixture(scope="module")
def paid(network, shop, tmp_path_factory):
    """A wallet that paid OLD-0 to OLD-49 and then LATE, and its `sent.sqlite` from before and after LATE.

    The chain no longer holds those references, so only the cache or the statement can stop them.
    """
    bank = network.fund(tmp_path_factory.mktemp("paid") / "bank")
    with network.client(remember=False) as client:
        client.pay_many(bank, [Payment(shop, 1, f"OLD-{number}") for number in range(50)])
        late = client.pay(bank, shop, 1, "LATE")
    before = (cache := as_of_an_earlier_release(bank, network.genesis)).read_bytes()
    with network.client(remember=False) as client:
        client.pay(bank, shop, 1, "LATE")
        wait_for(client, late.height + network.genesis.window_blocks + 1)
    return bank, before, cache.read_bytes()


def test_a_later_run_reads_no_entry_again(network, bank, shop):
    with network.client() as client:
        client.pay_many(bank, [Payment(shop, 1, f"PAY-{number}") for number in range(50)])
        client.pay_many(bank, [Payment(shop, 1, "PAY-0")])
    with network.client() as elsewhere:
        second = elsewhere.pay(Wallet(bank.signer(bank.keys)), shop, 1, "SECOND")
    with network.client(transport=(counter := Counter())) as client:
        client.header(second.height)
        assert client.pay(bank, shop, 1, "PAY-7").height < second.height
        (page,) = {path for path in counter.asked if "/statement" in path or "/sent" in path}
        assert len(client.statement(bank.account, int(page.split("=")[1][:-3])).entries) == 1
        counter.asked.clear()
        client.pay(bank, shop, 1, "PAY-8")
        assert counter.count("/statement") + counter.count("/sent") == 0


def drop_buckets(file):
    with closing(sqlite3.connect(file)) as db, db:
        assert db.execute("DELETE FROM part WHERE id < 4096").rowcount > 0


@pytest.mark.parametrize("harm", ["none", "missing", "restored", "cut", "zeroed", "rows", "folder"])
def test_a_harmed_cache_never_doubles_a_payment(network, paid, shop, harm):
    bank, before, after = paid
    cache = bank.directory / "sent.sqlite"
    shutil.rmtree(bank.directory / "sent", ignore_errors=True)
    cache.write_bytes(after)
    {
        "none": lambda: None,
        "missing": cache.unlink,
        "restored": lambda: cache.write_bytes(before),
        "cut": lambda: cache.write_bytes(after[: len(after) // 2]),
        "zeroed": lambda: cache.write_bytes(after[:4096] + bytes(len(after) - 4096)),
        "rows": lambda: drop_buckets(cache),
        "folder": lambda: (cache.unlink(), cache.mkdir()),
    }[harm]()
    with network.client() as client:
        client.pay_many(bank, [Payment(shop, 1, name) for name in ("OLD-0", "OLD-49", "LATE")])
        assert client.account(bank.account).balance == 949
    if cache.is_dir():
        cache.rmdir()


def test_the_cache_of_another_account_or_a_later_start_is_not_trusted(network, paid, bank, shop):
    old = paid[0]
    with network.client() as client:
        client.pay(bank, shop, 1, "OTHER")
    shutil.copytree(bank.directory / "sent", old.directory / "sent", dirs_exist_ok=True)
    shutil.copy(as_of_an_earlier_release(bank, network.genesis), old.directory)
    with network.client() as client:
        client.pay(old, shop, 1, "LATE")
    shutil.rmtree(old.directory / "sent")
    with network.client() as client:
        assert not client.pay(old, shop, 0, "NEW", since=client.tip().height).settled
        client.pay(old, shop, 1, "LATE")
        assert client.account(old.account).balance == 949
