"""The chain picks the keys of a pass."""

from keyturn import Signer, Wallet
from local_network import LocalNetwork


def test_a_wallet_with_more_keys_than_a_pass_holds_still_pays(tmp_path):
    network = LocalNetwork(tmp_path, "--closed", "--validators=1")
    with network.running():
        payer, receiver = (Wallet.load_test(tmp_path / "net", index) for index in (0, 1))
        for _ in range(30):
            payer.add(Signer.generate("hybrid"))
        with network.client() as client:
            assert client.pay(payer, receiver.account, 5, "first").settled
