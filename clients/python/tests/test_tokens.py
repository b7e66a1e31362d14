"""Wallets whose keys are in a PKCS#11 token."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from keyturn import KeyFileError, Wallet

MODULE, PIN = os.environ.get("KEYTURN_PKCS11_MODULE", ""), "a pin for tests"
# The token's library reads its settings once, and needs its own OpenSSL, so it gets a new process.
PROGRAM = """
import os, sys, pytest
from keyturn import *

directory, node, pin = sys.argv[1:]
genesis = Genesis.load(f"{directory}/net/genesis.json")
client, shop = Client(genesis, [node]), Wallet.load_test(f"{directory}/net", 1).account
ann, bob, joint = (Wallet.load(name, pin) for name in ("ann", "bob", "joint"))

for wrong, problem in ((None, "give its PIN"), ("wrong pin", "refuses the PIN")):
    # More tries than the token allows, each as a new run of a job makes it.
    for _ in range(12):
        with pytest.raises(KeyFileError, match=problem):
            client.pay(Wallet.load("ann", wrong), shop, 1, "INV-1")
os.remove("ann/pin-refused")
assert all(it.settled for it in client.pay_many(ann, [(shop, 1, f"P-{n}") for n in range(300)]))

draft = client.draft(joint, [Payment(shop, 7, "INV-1")]).sign(ann, genesis)
assert draft.signed_by == [ann.account]
assert client.submit_draft(draft.sign(bob, genesis))[0].settled
with pytest.raises(KeyFileError, match="cannot be saved"):
    ann.signer(ann.keys).save("copy")
"""

pytestmark = pytest.mark.skipif(not MODULE, reason="needs the token of scripts/build-token")


def test_holders_who_share_a_token_each_sign_with_their_own_keys(network, client, tmp_path):
    settings = tmp_path / "token.conf"
    settings.write_text(
        f'[[slots]]\nslot = 1\ndbtype = "sqlite"\ndbargs = "{tmp_path}/token.sql"\n'
    )
    token = {"KRYOPTIC_CONF": str(settings)}
    environment = os.environ | token | {"LD_LIBRARY_PATH": str(Path(MODULE).parent / "env/lib")}
    for step in (("--init-token", "--label=test"), ("--init-pin", f"--pin={PIN}")):
        tool = ("pkcs11-tool", "--module", MODULE, "--so-pin", "the officer's pin", *step)
        subprocess.run(tool, env=environment, check=True)
    for name, suite in (("ann", "hybrid"), ("bob", "lattice")):
        place = ("--suite", suite, "--pkcs11", MODULE, "--token=test")
        network.run("account", "new", tmp_path / name, *place, KEYTURN_PASSPHRASE=PIN, **token)
    holders = [Wallet.read_keys(tmp_path / name) for name in ("ann", "bob")]
    joint = Wallet.create_joint(tmp_path / "joint", 2, holders)
    for name in ("ann", "joint"):
        network.run("account", "open", tmp_path / name, "--from=test:0", "--amount=1000")

    command = (sys.executable, "-c", PROGRAM, network.directory, network.urls[0], PIN)
    subprocess.run(command, cwd=tmp_path, env=environment, check=True, timeout=600)
    assert client.account(joint.account).balance == 993
    assert client.account(holders[0].account_id).balance == 700

    rekey = ("account", "rekey", tmp_path / "ann", "--suite=lattice")
    network.run(*rekey, KEYTURN_PASSPHRASE=PIN, **token)
    with pytest.raises(KeyFileError, match="has made keys to replace"):
        Wallet.read_keys(tmp_path / "ann")
    with pytest.raises(AssertionError, match="has made keys to replace"):
        network.run(
            "account", "new", "new", "--threshold=2", "--holder", tmp_path / "ann", tmp_path / "bob"
        )
