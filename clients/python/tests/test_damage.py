"""Every file that the client keeps, damaged or restored: it is mended, or named with a remedy."""

import shutil
from itertools import islice

import pytest

from keyturn import Invalid, KeyFileError, Payment, Signer, Wallet
from local_network import Why, on_open_network
from test_payments import wait_for

NAMES = ("OLD-0", "OLD-19", "LATE", "LAST")
HARMS = ("start", "middle", "end", "cut", "empty", "older")
# For each file, the harms that may stop a payment, and the words of the remedy.
FILES = {
    "bank/account.json": (HARMS[:5], "restore it"),
    "bank/keys/ed25519.0.key": (HARMS[:5], "restore"),
    "bank/keys/ed25519.1.key": (HARMS, "restore"),
    "bank/keys/ml-dsa-65.0.key": (HARMS, "restore"),
    "state/*.anchor": (HARMS[:5], "restore it"),
    "state/*.acknowledged/*": ((), None),
    "state/*.lock": ((), None),
    "state/*.slots/*": ((), None),
}


def harmed(data, harm):
    if harm in ("cut", "empty"):
        return data[: len(data) // 2 if harm == "cut" else 0]
    changed = bytearray(data or b"\0")
    changed[{"start": 0, "middle": len(data) // 2, "end": -1}[harm]] ^= 1
    return bytes(changed)


@pytest.fixture(scope="module")
def copies(network, shop, tmp_path_factory):
    """A wallet and an anchor now and earlier. The chain no longer holds the wallet's references."""
    root = tmp_path_factory.mktemp("copies")
    bank = network.fund(root / "now/bank")
    with network.client(state_dir=root / "now/state") as client:
        client.pay_many(bank, [Payment(shop, 1, f"OLD-{number}") for number in range(20)])
        network.enact("--max-block-bytes=33554432")
        client.pay(bank, shop, 1, "EARLY")
        shutil.copytree(root / "now", root / "older")
        assert client.rekey(bank, Signer.generate("hybrid"), "KEYS", without_backup=True).settled
        network.enact("--max-block-bytes=67108864")
        client.pay(bank, shop, 1, "LATE")
        last = client.pay(bank, shop, 1, "LAST")
        wait_for(client, last.height + network.genesis.window_blocks + 1)
    kept = {it for it in (root / "now").rglob("*") if it.is_file()}
    assert kept == {it for pattern in FILES for it in (root / "now").glob(pattern)}
    return root, bank.account


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("pattern", FILES)
@on_open_network(Why.MISSING_KEYS)
def test_a_harmed_file_is_mended_or_named(network, observer, copies, shop, tmp_path, pattern, harm):
    (root, account), (may_stop, remedy), stops = copies, FILES[pattern], []
    for since in (0, observer.tip().height):
        copy = shutil.copytree(root / "now", tmp_path / str(since))
        files = list(copy.glob(pattern))
        for file in files:
            if harm == "older":
                file.unlink()
            else:
                file.write_bytes(harmed(file.read_bytes(), harm))
        for old in (root / "older").glob(pattern) if harm == "older" else ():
            shutil.copy(old, copy / old.relative_to(root / "older"))
        try:
            with network.client(state_dir=copy / "state") as user:
                bank = Wallet.load(copy / "bank")
                for name in NAMES:
                    assert user.pay(bank, shop, 1, name, since=since).earlier
                # A rejection needs the keys, and moves no money.
                assert not user.pay(bank, shop, 0, f"{pattern} {harm} {since}", since=since).settled
        except (Invalid, KeyFileError) as error:
            stops.append(str(error))
        for stop in stops[-1:]:
            assert harm in may_stop, stop
            assert remedy in stop
            assert any((it.name if it.exists() else "keys/") in stop for it in files)
    assert observer.account(account).balance == 977


def test_a_harmed_cursor_is_refused_and_an_older_one_repeats_what_followed_it(
    client, bank, network
):
    payer = Wallet.load_test(network.directory / "net", 2)
    client.pay_many(payer, [Payment(bank.account, amount, f"IN-{amount}") for amount in (1, 2, 3)])
    seen = list(islice(client.follow(bank.account), 4))
    for harm in HARMS[:5]:
        with pytest.raises(Invalid, match="damaged; restore"):
            client.follow(bank.account, harmed(seen[1].cursor.encode(), harm).decode())
    assert list(islice(client.follow(bank.account, seen[0].cursor), 3)) == seen[1:]
    owner = f"{network.genesis.hash[:4].hex()}-{bank.account[:8].hex()}"
    of_release_0_2 = f"{owner}-{seen[1].entry.height}-{seen[1].entry.position}"
    assert list(islice(client.follow(bank.account, of_release_0_2), 2)) == seen[2:]
