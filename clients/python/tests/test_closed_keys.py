"""The chain picks the keys of a pass."""

import json

import pytest

from keyturn import NodeError, Signer, Wallet, encode, passes
from local_network import LocalNetwork


def test_a_wallet_with_more_keys_than_a_pass_holds_still_pays(tmp_path):
    network = LocalNetwork(tmp_path, "--validators=1")
    with network.running():
        payer, receiver = (Wallet.load_test(tmp_path / "net", index) for index in (0, 1))
        for _ in range(30):
            payer.add(Signer.generate("hybrid"))
        with network.client() as client:
            assert client.pay(payer, receiver.account, 5, "first").settled


def test_a_pass_in_a_file_goes_only_to_the_nodes_that_it_names(tmp_path):
    statement = passes._Pass(None, ("https://named.example", "http://localhost:7601"), 1)
    signed = encode(passes._SignedPass(statement, (), None))
    (tmp_path / "pass").write_text(json.dumps({"pass": signed.hex()}))
    own = passes.Passes(bytes(32))
    own.add_file(tmp_path / "pass", None)
    for url in ("https://named.example:443/", "http://127.0.0.1:7601"):
        assert own.renew(url, None, lambda _: ("token", 60)) == ["token"]
    for url in ("https://other.example", "https://named.example/other", "http://127.0.0.1:7603"):
        with pytest.raises(NodeError, match="was not sent"):
            own.renew(url, None, lambda _: pytest.fail("it was sent"))
