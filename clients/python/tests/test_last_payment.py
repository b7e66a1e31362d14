"""A payment that follows another takes one certificate, and is still made only once."""

import shutil

import pytest

from keyturn import Signer, Wallet
from local_network import Counter, LocalNetwork, Meddler
from test_payments import wait_for


@pytest.fixture(scope="module")
def patient(tmp_path_factory):
    """A network whose window outlasts any pause between two payments of a test."""
    network = LocalNetwork(tmp_path_factory.mktemp("patient"), window_blocks=20_000)
    with network.running():
        yield network


@pytest.fixture(scope="module", params=[3, 4])
def network(request, tmp_path_factory):
    version = f"--protocol-version={request.param}"
    with LocalNetwork(tmp_path_factory.mktemp("network"), version).running() as network:
        yield network


def fetches_the_tip(network, bank, reference):
    """Pays from a new client, and says whether it fetched any certificate but its receipt's."""
    receiver = Wallet.load_test(network.directory / "net", 1).account
    with network.client(transport=(counter := Counter()), patience_s=300) as client:
        receipt = client.pay(bank, receiver, 1, reference)
    assert receipt.settled
    return counter.count("/evidence") > counter.count(f"/{receipt.height}/evidence")


def test_the_next_payment_fetches_only_its_own_certificate(patient, tmp_path):
    bank = patient.fund(tmp_path / "bank")
    assert [fetches_the_tip(patient, bank, name) for name in ("A", "B")] == [True, False]
    patient.run("transfer", "--from=test:0", "--to", bank.directory, "--amount=5")
    patient.run("transfer", "--from", bank.directory, "--to=test:1", "--amount=1")
    assert not fetches_the_tip(patient, bank, "C")
    file = bank.directory / "last-payment"
    file.write_bytes(file.read_bytes()[:-1])
    assert fetches_the_tip(patient, bank, "D")


def test_a_rekey_elsewhere_is_noticed(patient, tmp_path):
    bank = patient.fund(tmp_path / "bank")
    fetches_the_tip(patient, bank, "A")
    elsewhere = Wallet(bank.signer(bank.keys))
    bank.add(signer := Signer.generate("lattice"))
    with patient.client() as client:
        client.rekey(elsewhere, signer, "KEYS")
    assert fetches_the_tip(patient, bank, "B")


def test_a_node_that_hides_a_later_payment_cannot_have_it_made_again(network, client, bank, shop):
    def freeze(request, answer):
        """Gives each client's first questions, on whether anything is new, their first answers."""
        path, is_account = request.url.path, request.url.path.endswith(bank.account.hex())
        is_question = "limit=256" in str(request.url) or path == "/v1/status" or is_account
        if not is_question or (is_account and path in asked):
            return answer
        asked.add(path)
        return frozen.setdefault(path, answer)

    frozen, asked = {}, set()
    first = client.pay(bank, shop, 1, "FIRST")
    shutil.copy(bank.directory / "last-payment", kept := bank.directory / "kept")
    with network.client(transport=Meddler(freeze)) as deceived:
        assert deceived.pay(bank, shop, 1, "FIRST") == first
    late = client.pay(Wallet(bank.signer(bank.keys)), shop, 1, "LATE")
    wait_for(client, late.height + network.genesis.window_blocks + 1)
    kept.replace(bank.directory / "last-payment")
    asked.clear()
    with network.client(transport=Meddler(freeze)) as deceived:
        assert deceived.pay(bank, shop, 1, "LATE") == late
    assert client.account(bank.account).balance == 998
