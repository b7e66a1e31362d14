"""What works on an open network, and not yet on a closed one. Each test is a reason of `Why`."""

from dataclasses import replace

import pytest

from keyturn import (
    Client,
    Invalid,
    Joint,
    KeyFileError,
    NodeError,
    Payment,
    Signer,
    TermsFile,
    Timeout,
    Wallet,
)
from local_network import LocalNetwork, Meddler
from test_fates import WINDOW

DID_NOT_RAISE = pytest.fail.Exception


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("net")
    with LocalNetwork(directory, "--validators=1", window_blocks=WINDOW).running() as it:
        yield it


@pytest.fixture
def holders(tmp_path):
    return [Wallet.create(tmp_path / name, "lattice") for name in ("ann", "bob")]


@pytest.mark.xfail(raises=NodeError, strict=True)
def test_known_limit_python_checks_a_partys_terms_on_a_closed_network(network, client, bank):
    payer = Wallet.load_test(network.directory / "net", 2)
    terms = TermsFile.draw(
        network.genesis, "CYCLE", bank.account, [(payer.account, bank.account, 1)]
    )
    with network.client(payer) as own:
        own.hold_terms(payer, terms, seconds=600)
    assert client.check_terms(terms).legs == ("held",)


@pytest.mark.xfail(raises=NodeError, strict=True)
def test_known_limit_a_holder_drafts_from_a_joint_wallet_on_a_closed_network(
    network, client, bank, holders, shop, tmp_path
):
    treasury = Wallet.create_joint(tmp_path / "treasury", 2, [it.keys for it in holders])
    assert client.open(bank, treasury.keys, 10, "OPEN").settled
    with network.client(holders[0]) as own:
        assert own.draft(treasury, [Payment(shop, 1, "RENT")]).total == 1


def test_holders_pay_by_their_accounts_id(network, client, bank, holders, shop, tmp_path):
    treasury = Wallet.create_joint(tmp_path / "treasury", 2, [it.keys for it in holders])
    assert client.open(bank, treasury.keys, 10, "OPEN").settled
    with network.client(holders[0]) as ann, network.client(holders[1]) as bob:
        draft = ann.sign_draft(ann.draft(treasury.account, [Payment(shop, 1, "RENT")]), holders[0])
        assert bob.submit_draft(bob.sign_draft(draft, holders[1]))[0].settled
        assert ann.account(treasury.account).balance == 9


@pytest.mark.xfail(raises=Timeout, strict=True)
def test_known_limit_python_submits_a_leaving_holders_change_of_keys_on_a_closed_network(
    network, client, bank, holders
):
    draft = client.draft_rekey(bank, holders[0].keys)
    draft = draft.sign(holders[0], network.genesis).sign(bank, network.genesis)
    with network.client(timeout_s=30) as hasty:
        assert hasty.submit_draft(draft)[0].settled


@pytest.mark.xfail(raises=NodeError, strict=True)
def test_known_limit_python_claims_a_frozen_account_for_holders_on_a_closed_network(
    holders, tmp_path
):
    network = LocalNetwork(tmp_path, "--validators=1")
    with network.running(), network.client(holders[0]) as client:
        old = network.fund(tmp_path / "old")
        new, file = Joint.of(2, [it.keys for it in holders]), tmp_path / "grants.csv"
        row = ",".join(it.hex() for it in (old.account, old.keys.fingerprint, new.fingerprint))
        file.write_text(f"holder,old_keys,new_keys\n{row}\n")
        network.enact("--classical-accounts=frozen")
        network.enact("--grant-keys", file)
        draft = client.draft_rekey(old.account, new, grants=file)
        for holder in holders:
            draft = draft.sign(holder, network.genesis)
        assert client.submit_draft(draft)[0].settled


@pytest.mark.xfail(raises=DID_NOT_RAISE, strict=True)
def test_known_limit_python_takes_no_nodes_word_for_a_receiver_on_a_closed_network(network, bank):
    def vouch(request, answer):
        is_liar = request.url.host == "127.0.0.1" and request.url.path == "/v1/accounts"
        return answer | {"unknown": []} if is_liar else answer

    nodes = [network.urls[0], network.urls[0].replace("127.0.0.1", "localhost")]
    with (
        network.client(nodes=nodes, transport=Meddler(vouch)) as deceived,
        pytest.raises(Invalid, match="has no account"),
    ):
        deceived.draft(bank, [Payment(bytes([7] * 32), 1, "TYPO")])


def test_a_wallet_drafts_its_hold_on_a_closed_network(network, bank, shop):
    with Client(network.genesis, network.urls, timeout_s=300) as new:
        assert new.draft_hold(bank, shop, 5, "H", seconds=60).orders


@pytest.mark.xfail(raises=AssertionError, strict=True)
def test_known_limit_python_names_a_closed_node_of_another_network_as_the_cause(network, bank):
    with Client(replace(network.genesis, name="other"), network.urls, timeout_s=300) as client:
        client.speak_for(bank)
        with pytest.raises(NodeError, match="another genesis"):
            client.account(bank.account)


@pytest.mark.xfail(raises=NodeError, strict=True)
def test_known_limit_python_tells_an_old_wallet_what_it_lacks_on_a_closed_network(
    network, client, bank, shop
):
    old = Wallet(bank.signer(bank.keys))
    assert client.rekey(bank, Signer.generate("lattice"), "KEYS", without_backup=True).settled
    with network.client(old) as stale, pytest.raises(KeyFileError):
        stale.pay(old, shop, 1, "RENT")
