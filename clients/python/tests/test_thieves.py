"""In a closed network too, neither client leaves a thief anything."""

import shutil

import pytest

from keyturn import Invalid, KeyFileError, Signer, Wallet
from local_network import LocalNetwork


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    folder = tmp_path_factory.mktemp("net")
    with LocalNetwork(folder, "--validators=1").running() as it:
        yield it


def test_a_holder_with_a_hidden_account_joins_only_with_its_own_proof(network, bank, tmp_path):
    dee, eve = (network.fund(tmp_path / name, "classical") for name in ("dee", "eve"))
    fay = Wallet.create(tmp_path / "fay", "classical")
    boards = {
        it.directory.name: Wallet.create_joint(
            tmp_path / f"with-{it.directory.name}", 1, [bank.keys, it.keys]
        )
        for it in (dee, eve, fay)
    }
    stolen = Wallet.load(shutil.copytree(dee.directory, tmp_path / "stolen"))
    network.run("account", "rekey", dee.directory, "--suite=hybrid", "--without-backup")

    def drafts(name, *wallets):
        """Whether Python and the command line each make the draft."""
        words = ["--from", bank.directory, "--new-keys", boards[name].directory]
        words += [word for it in (bank, *wallets) for word in ("--as", it.directory)]
        done = network.attempt("payment", "draft", *words, "--out", tmp_path / "draft")
        assert done.returncode == 0 or "replaced" in done.stdout, done.stdout
        with network.client() as client:
            for wallet in wallets:
                client.speak_for(wallet)
            try:
                return bool(client.draft_rekey(bank, boards[name].keys)), done.returncode == 0
            except KeyFileError:
                return False, done.returncode == 0

    assert [drafts("dee"), drafts("dee", stolen), drafts("eve")] == [(False, False)] * 3
    assert [drafts("eve", eve), drafts("fay")] == [(True, True)] * 2
    with network.client() as client, pytest.raises(KeyFileError, match="replaced"):
        client.open(bank, boards["dee"].directory, 5, "OPEN")
    network.run("account", "open", boards["fay"].directory, "--from", bank.directory, "--amount=5")


def test_a_lower_threshold_needs_the_proof_of_each_holder_that_stays(network, bank, tmp_path):
    ann, dee = Wallet.create(tmp_path / "ann", "hybrid"), network.fund(tmp_path / "dee", "hybrid")
    treasury, board = (
        Wallet.create_joint(tmp_path / f"by-{it}", it, [ann.keys, dee.keys]) for it in (2, 1)
    )
    passes = ("--as", bank.directory, "--as", dee.directory)
    network.run(
        "account", "open", treasury.directory, "--from", bank.directory, "--amount=5", *passes
    )
    network.run("account", "rekey", dee.directory, "--suite=hybrid", "--without-backup")

    words = ["--from", treasury.directory, "--new-keys", board.directory, "--as", ann.directory]
    assert "replaced" in network.attempt("payment", "draft", *words, "--out", tmp_path / "d").stdout
    with network.client() as client:
        client.speak_for(ann)
        with pytest.raises(KeyFileError, match="replaced"):
            client.draft_rekey(treasury.account, board.keys)


def test_a_claim_waits_while_it_would_set_a_thiefs_hold_free(network, bank, tmp_path):
    def issuer(*words):
        network.run("account", words[0], bank.directory, *words[1:], "--from=test:0")

    network.enact("--asset=EUR", "--decimals=2", "--issuer=test:0")
    network.run("member", "key", "--from", bank.directory, "--no-publish")
    thief = shutil.copytree(bank.directory, tmp_path / "thief")
    stolen_key = network.run("member", "key", "--from", thief, "--no-publish")["message_key"]
    hold = network.run(
        "transfer", "--from", thief, "--to=test:9", "--amount=7", "--hold=3600", "--again"
    )
    issuer("lock")
    row = network.run("account", "replace", bank.directory)
    grants = tmp_path / "grants.csv"
    grants.write_text("holder,old_keys,new_keys\n{holder},{old_keys},{new_keys}\n".format(**row))
    network.enact("--grant-keys", grants)

    claim = ("account", "claim", bank.directory, "--grant-keys", grants)
    assert "7 in open holds" in network.attempt(*claim, "--with-open-holds").stdout
    # The account needs its debits reinstated, which would set the hold free.
    issuer("suspend", "--only=debits")
    assert "7 in open holds" in network.attempt(*claim).stdout
    signer = Signer.load(*bank.directory.glob("keys/ml-dsa-65.*.key"))
    with network.client() as client, pytest.raises(Invalid, match="7 in open holds"):
        client.claim(Wallet.load(bank.directory), signer, grants, "CLAIM")
    network.run(*claim, "--with-open-holds")
    assert network.attempt("hold", "accept", hold["id"], "--from=test:9").returncode == 1
    assert (
        network.run("member", "key", "--from", bank.directory, "--no-publish")["message_key"]
        != stolen_key
    )
