"""Wallets whose keys are in a PKCS#11 token."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from keyturn import KeyFileError, Wallet
from local_network import BINARY, REPOSITORY, Why, on_open_network

MODULE, PIN = os.environ.get("KEYTURN_PKCS11_MODULE", ""), "a pin for tests"
# The token's library reads its settings once, and needs its own OpenSSL, so it gets a new process.
PROGRAM = """
import os, subprocess, sys, threading, time, pytest
from keyturn import *

directory, node, pin, binary = sys.argv[1:]
genesis = Genesis.load(f"{directory}/net/genesis.json")
client, shop = Client(genesis, [node]), Wallet.load_test(f"{directory}/net", 1).account
ann, bob, joint = (Wallet.load(name, pin) for name in ("ann", "bob", "joint"))

for wrong, problem in ((None, "give its PIN"), ("wrong pin", "refuses the PIN")):
    # More tries than the token allows, each as a new run of a job makes it.
    for _ in range(12):
        with pytest.raises(KeyFileError, match=problem):
            client.pay(Wallet.load("ann", wrong), shop, 1, "INV-1")
os.remove("ann/pin-refused")
os.symlink("nowhere/note", "ann/pin-refused")
for _ in range(12):
    with pytest.raises(KeyFileError, match="PIN"):
        client.pay(Wallet.load("ann", "wrong pin"), shop, 1, "INV-1")
os.remove("ann/pin-refused")
assert all(it.settled for it in client.pay_many(ann, [(shop, 1, f"P-{n}") for n in range(300)]))

draft = client.draft(joint, [Payment(shop, 7, "INV-1")]).sign(ann, genesis)
assert draft.signed_by == [ann.account]
assert client.submit_draft(draft.sign(bob, genesis))[0].settled
with pytest.raises(KeyFileError, match="cannot be saved"):
    ann.signer(ann.keys).save("copy")

entered, left = threading.Event(), []
work = lambda _: (entered.set(), time.sleep(0.5), left.append(True))
threading.Thread(target=ann._token._use, args=(work,)).start()
entered.wait()
if not (child := os.fork()):
    os._exit(not left)
assert os.waitpid(child, 0)[1] == 0, "it forked while a thread was in the token's library"

inside, leave = threading.Event(), threading.Event()
work = lambda _: (inside.set(), leave.wait())
threading.Thread(target=ann._token._use, args=(work,)).start()
inside.wait()
if not (child := __import__("ctypes").PyDLL(None).fork()):
    try:
        ann._token.find_keys()
    except Exception as error:
        os._exit("was forked" not in str(error))
    os._exit(1)
leave.set()
assert os.waitpid(child, 0)[1] == 0, "the child of a fork in C enters the token's library"

rekey = (binary, "account", "rekey", "--without-backup", "ann", "--suite=lattice")
settings = {"KEYTURN_NETWORK": f"{directory}/net/network.json", "KEYTURN_PASSPHRASE": pin}
subprocess.run(rekey, env=os.environ | settings, check=True)
assert client.pay(ann, ann.account, 1, "INV-2").settled
"""
# Both wallets have the settings of release 0.2, and the token has only Bob's keys.
OLD_WALLETS = """
from keyturn import Wallet

ann, bob = (Wallet.load(name, "golden-pin") for name in ("ann", "bob"))
joint = Wallet.create_joint("joint", 2, [ann.keys, bob.keys]).keys
assert (len(ann.holders_among(joint)), len(bob.holders_among(joint))) == (0, 1)
# Ann's own account may have been given Bob's keys, and `pay` then signs with those.
assert ann.signer_for(bob.keys).keys == bob.keys and not ann.holders_among(bob.keys)
"""

pytestmark = pytest.mark.skipif(not MODULE, reason="needs the token of scripts/build-token")


def token_in(directory):
    """The token's own variable, and a whole environment that has it."""
    settings = directory / "token.conf"
    settings.write_text(
        f'[[slots]]\nslot = 1\ndbtype = "sqlite"\ndbargs = "{directory}/token.sql"\n'
    )
    token = {"KRYOPTIC_CONF": str(settings)}
    return token, os.environ | token | {"LD_LIBRARY_PATH": str(Path(MODULE).parent / "env/lib")}


def run_with_old_wallets(tmp_path, more=""):
    golden = REPOSITORY / "golden/release-0.2/token"
    shutil.copyfile(golden / "kryoptic.sqlite", tmp_path / "token.sql")
    for name in ("ann", "bob"):
        shutil.rmtree(Wallet.create(tmp_path / name, "hybrid").directory / "keys")
        (tmp_path / name / "token.json").write_text(
            json.dumps({"module": MODULE, "label": "golden"})
        )
    shutil.copyfile(golden / "wallet/account.json", tmp_path / "bob/account.json")
    command = (sys.executable, "-c", OLD_WALLETS + more)
    return subprocess.check_output(command, cwd=tmp_path, env=token_in(tmp_path)[1], timeout=600)


def test_a_wallet_of_release_0_2_does_not_sign_for_another_holder_in_its_token(tmp_path):
    run_with_old_wallets(tmp_path)


@pytest.mark.xfail(raises=AssertionError, strict=True)
def test_known_limit_a_wallet_of_release_0_2_signs_drafts_with_keys_that_it_was_given(tmp_path):
    assert run_with_old_wallets(tmp_path, "print(ann.holders_among(bob.keys))") == b"[0]\n"


@on_open_network(Why.JOINT_WALLET)
def test_holders_who_share_a_token_each_sign_with_their_own_keys(network, client, tmp_path):
    token, environment = token_in(tmp_path)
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

    command = (sys.executable, "-c", PROGRAM, network.directory, network.urls[0], PIN, BINARY)
    subprocess.run(command, cwd=tmp_path, env=environment, check=True, timeout=600)
    assert client.account(joint.account).balance == 993
    assert client.account(holders[0].account_id).balance == 700

    with pytest.raises(KeyFileError, match="has made keys to replace"):
        Wallet.read_keys(tmp_path / "ann")
    with pytest.raises(AssertionError, match="has made keys to replace"):
        network.run(
            "account", "new", "new", "--threshold=2", "--holder", tmp_path / "ann", tmp_path / "bob"
        )
