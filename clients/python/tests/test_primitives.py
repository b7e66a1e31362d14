"""Signatures and trees against public vectors, which are read from $KEYTURN_VECTORS."""

import json
import os
import random
from pathlib import Path

import pytest

from keyturn import Invalid, zip215
from keyturn.hashing import climb
from keyturn.schemes import ED25519, ML_DSA_65
from keyturn.signer import public_key

unhex = bytes.fromhex


def vectors(name: str) -> list[dict]:
    if "KEYTURN_VECTORS" not in os.environ:
        pytest.skip("KEYTURN_VECTORS is not set")
    lines = Path(os.environ["KEYTURN_VECTORS"], f"{name}.jsonl").read_text().splitlines()
    assert lines
    return [json.loads(line) for line in lines]


def test_zip215_vectors():
    for case in vectors("ed25519-zip215"):
        key, message, signature = (unhex(case[n]) for n in ("public_key", "message", "signature"))
        assert zip215.verify(key, message, signature) == case["valid"], case
        assert not zip215.verify(key, message, signature[:32] + zip215.IDENTITY), case
        assert not zip215.is_acceptable(key), case


def test_ml_dsa_65_keys_from_seeds():
    for case in vectors("ml-dsa-65-keygen"):
        assert public_key(ML_DSA_65.from_seed(unhex(case["seed"]))).key == unhex(case["public_key"])


def test_inclusion_vectors():
    for case in vectors("merkle-rfc6962-inclusion"):
        leaf, path = unhex(case["leaf_hash"]), [unhex(step) for step in case["path"]]
        try:
            valid = climb(leaf, case["index"], case["size"], path) == unhex(case["root"])
        except Invalid:
            valid = False
        # The vectors also have hashes of other lengths, which no encoding here can carry.
        assert (valid and len(leaf) == 32) == case["valid"], case


def test_openssl_signatures_verify_until_any_bit_changes():
    rng = random.Random(1)
    for _ in range(300):
        private, message = ED25519.from_seed(rng.randbytes(32)), rng.randbytes(20)
        key, signature = public_key(private).key, private.sign(message)
        assert zip215.is_acceptable(key)
        assert zip215.verify(key, message, signature)
        changed = bytearray(key + message + signature)
        changed[rng.randrange(len(changed))] ^= 1 << rng.randrange(8)
        data = bytes(changed)
        assert not zip215.verify(data[:32], data[32:52], data[52:])
