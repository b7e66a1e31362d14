"""Sends letters as a bank's own program would, by docs/specification/credit-transfers.md, "Sealing a message".

It needs the project's Python client, so a script that imports it runs again under KEYTURN_PYTHON.
"""

import hmac
import os
import sys
import urllib.request
import zlib
from hashlib import sha3_256

try:
    from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
    from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
    from pqcrypto.kem import ml_kem_768

    from keyturn.details import NO_DETAILS
    from keyturn.encoding import encode
    from keyturn.hashing import tag
    from keyturn.interbank import Capsule, Message, MessageKey, ToTell
    from keyturn.transfers import Dispatch, Item, Order, Part
    from keyturn.wallet import Wallet
except ImportError:
    python = os.environ.get("KEYTURN_PYTHON")
    if not python or os.environ.get("IS_UNDER_KEYTURN_PYTHON"):
        print("SET-UP FAILED: it needs KEYTURN_PYTHON, with the project's client and pqcrypto")
        sys.exit(2)
    os.execve(python, [python, *sys.argv], os.environ | {"IS_UNDER_KEYTURN_PYTHON": "1"})

SUITE = b"HPKE-v1" + b"HPKE" + bytes.fromhex("647a0001ffff")


def _extract(salt, label, secret):
    return hmac.digest(salt, SUITE + label + secret, "sha256")


def _expand(key, label, info):
    return hmac.digest(key, b"\0\x20" + SUITE + label + info + b"\1", "sha256")


def sized(data):
    return len(data).to_bytes(4, "little") + data


def plaintext(kind, document, salt=bytes(32)):
    packer = zlib.compressobj(9, wbits=-15)
    packed = (
        packer.compress(document if isinstance(document, bytes) else document.encode())
        + packer.flush()
    )
    text = salt + sized(kind.encode()) + b"\1" + sized(packed)
    return text + bytes(-len(text) % 128)


def send(net, sender, receiver, letters):
    """Sends one dispatch through node 0. Each letter is a plaintext, or that with its purpose, reference and commitment."""
    status, wallet = net.status(), Wallet.load(net.dir / sender.wallet)
    network, to = bytes.fromhex(status["network"]), bytes.fromhex(receiver.id)
    key = bytes.fromhex(
        net.must("member", "key", "--from", receiver.wallet, "--no-publish")["message_key"]["bytes"]
    )
    encapsulate = getattr(ml_kem_768, "encaps", None) or ml_kem_768.encrypt
    (lattice, shared), own = encapsulate(key[:1184]), X25519PrivateKey.generate()
    curve = own.public_key().public_bytes_raw()
    shared = sha3_256(
        shared
        + own.exchange(X25519PublicKey.from_public_bytes(key[1184:]))
        + curve
        + key[1184:]
        + b"\\.//^\\"
    ).digest()
    context = (
        b"\0"
        + _extract(b"", b"psk_id_hash", b"")
        + _extract(b"", b"info_hash", tag("envelope") + network + wallet.account + to)
    )
    exporter, items = _expand(_extract(shared, b"secret", b""), b"exp", context), []
    for letter in letters:
        text, purpose, reference, commitment = (
            letter
            if isinstance(letter, tuple)
            else (letter, ToTell(), os.urandom(16), os.urandom(32))
        )
        sealed = ChaCha20Poly1305(
            _expand(exporter, b"sec", tag("letter") + reference + commitment)
        ).encrypt(bytes(12), text, b"")
        items.append(
            Item(reference, NO_DETAILS, Part(Message(to, commitment, purpose), None, sealed))
        )
    action = Dispatch(
        items[0].part, tuple(items[1:]), (Capsule(MessageKey(1, key).fingerprint, lattice + curve),)
    )
    transfer = Order(wallet.account, items[0].reference, status["height"] + 40, action).sign(
        wallet.signer(wallet.keys), network
    )
    body = (1).to_bytes(4, "little") + encode(transfer)
    request = urllib.request.Request(
        f"{net.url(0)}/v1/transfers", body, {"Content-Type": "application/octet-stream"}
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        request, timeout=40
    ) as answer:
        frame = answer.read()[4:]
    return "committed" if frame[:1] == b"\0" else f"refused: {frame[:200]}"
