"""What banks keep and exchange gets its manifest's verdicts. A Rust test reads the same files.

The library opens no messages, so this does it from the specification.
"""

import base64
import hmac
import json
import re
import zlib
from dataclasses import dataclass
from hashlib import sha3_256, sha256, shake_256
from pathlib import Path

import pytest
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF, HKDFExpand

from keyturn import Genesis, Header, Invalid, LogFact, ProofFile, Verifier, decode, encode, pbes2
from keyturn.encoding import U8, Hash
from keyturn.envelopes import EnvelopeProof
from keyturn.errors import require
from keyturn.hashing import digest, tag
from keyturn.interbank import MessageKey
from keyturn.passes import _SignedPass

ROOT = Path(__file__).parents[3]
FOLDER = ROOT / "golden/chains/recorded-7/banks"
GENESIS = Genesis.load(FOLDER.parent / "genesis.json")
CASES = json.loads((FOLDER / "manifest.json").read_bytes())["cases"]
DICTIONARY = (ROOT / "crates/iso20022/src/dictionary.txt").read_bytes()


@dataclass(frozen=True)
class Seed:
    scheme: U8
    seed: Hash


@dataclass(frozen=True)
class Secret:
    secret: Hash
    seeds: tuple[Seed, ...]


@dataclass(frozen=True)
class OfEnvelope:
    header: Header
    proof: EnvelopeProof


@dataclass(frozen=True)
class Plaintext:
    salt: Hash
    kind: str
    packing: U8
    packed: bytes


class XWing:
    def __init__(self, seed: bytes) -> None:
        private = shake_256(seed + b"HPKE-v1KEM\x64\x7a\0\x0dDeriveKeyPair\0\x20").digest(32)
        expanded = shake_256(private).digest(96)
        self.lattice = MLKEM768PrivateKey.from_seed_bytes(expanded[:64])
        self.curve = X25519PrivateKey.from_private_bytes(expanded[64:])
        public = b"".join(it.public_key().public_bytes_raw() for it in (self.lattice, self.curve))
        self.public = public
        self.fingerprint = digest("message-key", encode(MessageKey(1, public)))

    def export(self, encapsulation: bytes, info: bytes, context: bytes) -> bytes:
        lattice, curve = encapsulation[:1088], encapsulation[1088:]
        shared = sha3_256(
            self.lattice.decapsulate(lattice)
            + self.curve.exchange(X25519PublicKey.from_public_bytes(curve))
            + curve
            + self.curve.public_key().public_bytes_raw()
            + rb"\.//^\ "[:6]
        ).digest()
        suite = b"HPKE-v1HPKE\x64\x7a\0\x01\xff\xff"

        def extract(salt: bytes, label: bytes, material: bytes) -> bytes:
            return HKDF.extract(SHA256(), salt, suite + label + material)

        def expand(key: bytes, label: bytes, info: bytes) -> bytes:
            return HKDFExpand(SHA256(), 32, b"\0\x20" + suite + label + info).derive(key)

        schedule = b"\0" + extract(b"", b"psk_id_hash", b"") + extract(b"", b"info_hash", info)
        return expand(expand(extract(shared, b"secret", b""), b"exp", schedule), b"sec", context)


def read_secret(data: bytes, passphrase: str | None = None) -> Secret:
    der = base64.b64decode(data.split(b"-----")[2])
    if pbes2.is_encrypted(der):
        der = pbes2.decrypt(der, passphrase or "")
    # Every length in these files takes one byte, or two from 128 on.
    start = 4 + (der[1] > 128)
    content, checksum = der[start:-34], der[-32:]
    require(sha256(content).digest() == checksum, "it is damaged, or has another passphrase")
    return decode(Secret, content)


def secret(data: bytes, case: dict) -> dict:
    read = read_secret(data, case.get("passphrase"))
    return {
        "fingerprint": hmac.digest(read.secret, tag("member-secret"), "sha256").hex(),
        "message_key": XWing(read.seeds[-1].seed).public.hex(),
    }


def letter(data: bytes, case: dict) -> dict:
    envelope = decode(OfEnvelope, data).proof.envelope
    keys = [XWing(it.seed) for it in read_secret((FOLDER / case["secret"]).read_bytes()).seeds]
    keys = [it for it in keys if it.fingerprint == envelope.capsule.key]
    require(bool(keys), "the secret has no such key")
    info = tag("envelope") + GENESIS.hash + bytes.fromhex(case["sender"] + case["receiver"])
    name = tag("letter") + bytes.fromhex(case["reference"] + case["commitment"])
    cipher = ChaCha20Poly1305(keys[0].export(envelope.capsule.encapsulation, info, name))
    [sealed] = [it.ciphertext for it in envelope.letters if it.position == case["position"]]
    try:
        padded = cipher.decrypt(bytes(12), sealed, None)
    except InvalidTag:
        raise Invalid("it does not open") from None
    # Each kind has eight letters.
    length = 49 + int.from_bytes(padded[45:49], "little")
    plaintext = decode(Plaintext, padded[:length])
    assert (plaintext.packing, padded[length:]) == (1, bytes(-length % 128))
    return {"document": zlib.decompressobj(-15, DICTIONARY).decompress(plaintext.packed).decode()}


def fact_in(text: str) -> LogFact:
    file = ProofFile.from_bytes(bytes.fromhex(text))
    Verifier(GENESIS).verify(file, allow_rejected=True)
    return file.subject


def disclosure(data: bytes, _: dict) -> dict:
    file = json.loads(data)
    last = ordered = fact_in(file["receipt"])
    order, said = ordered.fact, encode(file["kind"], str) + encode(file["content"], str)
    commitment = digest("message-commitment", bytes.fromhex(file["salt"]) + said)
    require(commitment == order.action.commitment, "the order has not committed to this")
    if file["end"]:
        pledge = (last := fact_in(file["end"])).fact
        is_its = (pledge.sender, pledge.reference) == (order.sender, order.reference)
        require(is_its, "its end is that of another hold")
    unpaid = last.entry.outcome.hold
    return {"outcome": "settled" if last.entry.settled else unpaid.name.lower()}


def signed_pass(data: bytes, _: dict) -> dict:
    signed = decode(_SignedPass, bytes.fromhex(json.loads(data)["pass"]))
    assert signed.proofs
    for proof in signed.proofs:
        proof.keys.check(proof.signatures, GENESIS.hash, "pass", encode(signed.statement))
    return {"account": signed.statement.account and signed.statement.account.hex()}


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["file"])
def test_verdict(case: dict) -> None:
    kinds = {"secret": secret, "letter": letter, "disclosure": disclosure, "pass": signed_pass}
    verify, data = kinds[case["kind"]], (FOLDER / case["file"]).read_bytes()
    if case["valid"]:
        assert verify(data, case).items() <= case.items()
    else:
        with pytest.raises(Invalid, match=re.escape(case["problem"])):
            verify(data, case)


def test_the_specification_names_the_dictionary() -> None:
    specification = (ROOT / "docs/specification/credit-transfers.md").read_text()
    assert sha256(DICTIONARY).hexdigest() in specification
