"""Both clients refuse replaced keys at each step that would give them an account."""

import shutil
from dataclasses import replace
from functools import partial

import pytest

from keyturn import KeyFileError, Signer, Wallet
from local_network import Gone, LocalNetwork, Why, on_open_network
from test_clearing import issuer  # noqa: F401 (a fixture)

KINDS = {"lasting": {}, "dated": {"dated": True}, "dollars": {"asset": "USD"}}


@pytest.fixture(scope="module")
def network(tmp_path_factory, open_because):
    with LocalNetwork(
        tmp_path_factory.mktemp("net"), "--validators=1", open_because=open_because
    ).running() as it:
        yield it


def unrefused(network, steps):
    """Each step is a call, or the words of a command."""

    def is_refused(step):
        if not callable(step):
            done = network.attempt(*step)
            return done.returncode != 0 and "replace" in done.stdout
        try:
            step()
        except KeyFileError as error:
            return "replace" in str(error)
        return False

    return [step for step in steps if not is_refused(step)]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("order", ["open", "rekey"])
@on_open_network(Why.ANYONE_READS)
def test_a_holder_who_has_rekeyed_gets_no_account(
    request, network, client, bank, tmp_path, order, kind
):
    ann = Wallet.create(tmp_path / "ann", "classical", **KINDS[kind])
    funder = request.getfixturevalue("issuer") if kind == "dollars" else bank
    assert client.open(funder, ann.directory, 0, ann.account[:16]).settled
    bob, file = Wallet.create(tmp_path / "bob", "classical"), tmp_path / "draft"
    joint = Wallet.create_joint(tmp_path / "joint", 1, [client.account(ann.account).keys, bob.keys])
    payer, out = ("--from", bank.directory), tmp_path / "out"
    if order == "open":
        start = partial(client.draft_open, bank, joint.directory, 5, "OPEN")
        command = ("account", "open", joint.directory, *payer, "--amount=5", "--reference=OPEN")
        steps = [command, (*command, "--draft", out), partial(client.open, *start.args)]
        draft = start()
    else:
        start = partial(client.draft_rekey, bank, joint.keys)
        steps = [("payment", "draft", *payer, "--new-keys", joint.directory, "--out", out)]
        draft = start().sign(bob, network.genesis)
    draft = replace(draft, last_valid=draft.unpaid_through + 100_000)
    draft.save(file)
    (signed := draft.sign(bank, network.genesis)).save(tmp_path / "signed")

    ann.add(new := Signer.generate("classical"))
    assert client.rekey(ann, new, "REKEY").settled
    steps += [
        start,
        ("payment", "sign", file, *payer, "--out", out),
        partial(client.sign_draft, draft, bank),
        ("payment", "submit", tmp_path / "signed"),
        partial(client.submit_draft, signed),
        partial(client.submit, *signed.transfers()),
    ]
    assert unrefused(network, steps) == []


@pytest.mark.parametrize("sender", ["python", "command"])
@pytest.mark.parametrize("maker", ["python", "command"])
def test_no_copy_of_a_wallet_brings_back_keys_that_it_once_prepared(
    network, client, bank, tmp_path, maker, sender
):
    def prepare():
        if maker == "command":
            made = network.run("account", "rekey", bank.directory, "--suite=classical", "--prepare")
            return bytes.fromhex(made["keys"])
        Wallet.load(bank.directory).add(signer := Signer.generate("classical"))
        return signer.keys.fingerprint

    def by_python(directory, keys):
        wallet = Wallet.load(directory)
        assert client.rekey(wallet, wallet.prepared(keys), client.new_reference(wallet)).settled

    def command(directory, keys):
        return ("account", "rekey", directory, "--keys", keys.hex())

    former = [(bank.directory, bank.keys.fingerprint)]
    for number in range(3):
        keys = prepare()
        backup = shutil.copytree(bank.directory, tmp_path / f"backup-{number}")
        former += [(backup, keys), (bank.directory, keys)]
        if sender == "python":
            by_python(bank.directory, keys)
        else:
            network.run(*command(bank.directory, keys))
    for backup in tmp_path.glob("backup-*"):
        shutil.copytree(bank.directory / "keys", backup / "keys", dirs_exist_ok=True)
    steps = [step for it in former[:-2] for step in (command(*it), partial(by_python, *it))]
    assert unrefused(network, steps) == []


@pytest.mark.parametrize("maker", ["python", "command"])
def test_a_copy_of_a_rekeyed_wallets_file_is_refused_where_no_chain_shows_the_rekey(
    network, client, bank, tmp_path, maker
):
    ann = Wallet.create(tmp_path / "ann", "classical")
    if maker == "python":
        ann.add(Signer.generate("classical"))
    else:
        network.run("account", "rekey", ann.directory, "--suite=classical", "--prepare")
    copy = shutil.copy(ann.directory / "account.json", tmp_path / "ann.json")
    steps = [
        ("account", "new", tmp_path / "joint", "--threshold=1", "--holder", bank.directory, copy),
        ("account", "open", copy, "--from=test:0", "--amount=1"),
        ("payment", "draft", "--from=test:0", "--new-keys", copy, "--out", tmp_path / "out"),
        partial(Wallet.read_keys, copy),
        partial(client.open, bank, copy, 1, "OPEN"),
    ]
    assert unrefused(network, steps) == []


def test_a_rekey_stores_its_keys_again_if_their_files_have_gone(client, bank, shop):
    bank.add(signer := Signer.generate("lattice"))
    (bank.directory / "keys/ml-dsa-65.0.key").unlink()
    assert client.rekey(bank, signer, "REKEY").settled
    assert client.pay(Wallet.load(bank.directory), shop, 1, "A").settled


def test_a_rekey_leaves_a_moment_for_the_backup_unless_its_caller_declines(client, bank):
    with pytest.raises(KeyFileError, match="no backup"):
        client.rekey(bank, signer := Signer.generate("lattice"), "REKEY")
    assert client.account(bank.account).keys == bank.keys
    assert client.rekey(bank, signer, "REKEY", without_backup=True).settled


def handed_on_twice(client, bank, tmp_path):
    """The wallets that have held `bank` after its own, and have no accounts."""
    first, second = (Wallet.create(tmp_path / name, "classical") for name in ("first", "second"))
    for old, new in ((bank, first), (first, second)):
        draft = client.draft_rekey(bank, new.keys)
        client.submit_draft(draft.sign(new, client.genesis).sign(old, client.genesis))
    return first, second


@on_open_network(Why.SETTLED_REKEY)
def test_keys_that_held_an_account_for_a_while_do_not_get_it_back(network, client, bank, tmp_path):
    def drafts(new):
        words = ("--from", bank.directory, "--new-keys", new.directory, "--out", tmp_path / "out")
        return [partial(client.draft_rekey, bank, new.keys), ("payment", "draft", *words)]

    first, second = handed_on_twice(client, bank, tmp_path)
    third = Wallet.create(tmp_path / "third", "classical")
    with_first, with_second = (
        Wallet.create_joint(tmp_path / f"with-{at}", 1, [it.keys, third.keys])
        for at, it in enumerate((first, second))
    )
    assert unrefused(network, [*drafts(first), *drafts(with_first)]) == []
    call, words = drafts(with_second)
    assert call().rekey
    network.run(*words)


def test_a_holder_whose_removal_restored_the_first_keys_does_not_come_back(
    network, client, bank, tmp_path
):
    eve = Wallet.create(tmp_path / "eve", "classical")
    both = Wallet.create_joint(tmp_path / "both", 1, [bank.keys, eve.keys])
    for keys in (both.keys, bank.keys):
        client.submit_draft(client.draft_rekey(bank, keys).sign(bank, client.genesis))
    words = ("--from", bank.directory, "--new-keys", both.directory, "--out", tmp_path / "out")
    steps = [partial(client.draft_rekey, bank, both.keys), ("payment", "draft", *words)]
    assert unrefused(network, steps) == []


@on_open_network(Why.SETTLED_REKEY)
def test_keys_that_held_an_account_in_pruned_blocks_do_not_get_it_back(
    network, client, bank, tmp_path
):
    first, _ = handed_on_twice(client, bank, tmp_path)
    with network.client(transport=Gone()) as pruning, pytest.raises(KeyFileError, match="replace"):
        pruning.draft_rekey(bank, first.keys)
    new = Wallet.create(tmp_path / "new", "classical")
    with network.client(transport=Gone()) as pruning:
        assert pruning.draft_rekey(bank, new.keys, never_held=True).rekey


@on_open_network(Why.SETTLED_REKEY)
def test_an_account_of_a_further_asset_signs_with_the_wallet_that_it_was_given(
    request, network, client, tmp_path
):
    old, new = (Wallet.create(tmp_path / it, "classical", asset="USD") for it in ("old", "new"))
    client.open(request.getfixturevalue("issuer"), old.directory, 0, old.account[:16])
    payer, out = ("--from", old.directory), ("--out", file := tmp_path / "draft")
    network.run("payment", "draft", *payer, "--new-keys", new.directory, "--valid-hours=1", *out)
    for signer in (new, old):
        network.run("payment", "sign", file, "--from", signer.directory, *out)
    network.run("payment", "submit", file)
    client.draft_open(old, new.directory, 0, "OPEN").save(file)
    assert (
        network.run_offline("payment", "sign", file, "--from", new.directory, *out)["lacking"] == 0
    )


def test_keys_from_a_file_are_taken_only_if_the_statement_shows_that_they_are_new(
    network, client, bank, tmp_path
):
    files = [Signer.generate("lattice").save(tmp_path / f"safe-{number}") for number in range(3)]
    for number in range(2):
        bank.add(Signer.load(*files[number]))
        assert client.rekey(
            Wallet.load(bank.directory), Signer.load(*files[number]), f"KEYS-{number}"
        ).settled
    (bank.directory / "keys/ml-dsa-65.0.key").unlink()
    with pytest.raises(KeyFileError, match="has replaced these keys"):
        client.rekey(Wallet.load(bank.directory), Signer.load(*files[0]), "BACK")
    with network.client(transport=Gone()) as pruning:
        with pytest.raises(KeyFileError, match="may have replaced"):
            pruning.rekey(bank, Signer.load(*files[2]), "UNKNOWN")
        (new := Signer.generate("lattice")).save(tmp_path / "safe")
        bank.add(new)
        assert pruning.rekey(Wallet.load(bank.directory), new, "NEW").settled


def test_one_key_of_a_replaced_pair_does_not_get_the_account(network, client, tmp_path):
    bank = network.fund(tmp_path / "bank", "hybrid")
    client.rekey(bank, new := Signer.generate("lattice"), "NEW", without_backup=True)
    half = Signer.load(bank.directory / "keys/ml-dsa-65.0.key")
    for wallet in (bank, Wallet(new, account=bank.account)):
        with pytest.raises(KeyFileError, match="has replaced these keys"):
            client.rekey(wallet, half, "BACK")
