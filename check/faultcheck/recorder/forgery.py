"""Offers the auditor forged copies of the run's own history, with checksums that fit."""

import struct
import tempfile
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any
from zlib import crc32

from keyturn.blocks import Certificate
from keyturn.encoding import decode, encode
from keyturn.history import HeaderRun

from ..program import attempt, keyturn
from ..record import FRAME_HEAD_BYTES, PREAMBLE_BYTES, now
from .tap import Tap

ED25519_BYTES = 64


def _short(seal: Certificate) -> Certificate:
    return replace(seal, signers=seal.signers[: len(seal.signers) // 2])


def _spoiled(seal: Certificate) -> Certificate:
    *rest, last = seal.signers
    signatures = bytes([last.signatures[0] ^ 1]) + last.signatures[1:]
    return replace(seal, signers=(*rest, replace(last, signatures=signatures)))


def _stripped(seal: Certificate) -> Certificate:
    """Of a hybrid seal this leaves the lattice half."""
    halves = (replace(s, signatures=s.signatures[ED25519_BYTES:]) for s in seal.signers)
    return replace(seal, signers=tuple(halves))


FORGERIES: dict[str, Callable[[Certificate], Certificate]] = {
    "none": lambda seal: seal,
    "short": _short,
    "spoiled": _spoiled,
    "stripped": _stripped,
}


async def audit_forgeries(tap: Tap, genesis: Path) -> None:
    """Forges the seal of each era's first epoch, and gives a true and a false checkpoint."""
    with tempfile.TemporaryDirectory(dir=genesis.parent) as archive:

        async def audit(args: dict[str, Any], *options: object) -> dict[str, Any]:
            began = now()
            report = await attempt("audit", "--genesis", genesis, "--archive", archive, *options)
            tap.report(0, "forgery", args, began, report)
            return report

        only_seals = ("--no-bodies", "--no-certificates", *tap.as_reader)
        await keyturn("export", "--node", tap.urls[0], "--archive", archive, *only_seals)
        true = await audit({"forgery": "none"})
        if not true.get("ok"):
            return
        for name, block in (("none", true["head_hash"]), ("checkpoint", "00" * 32)):
            checkpoint = f"{true['blocks']}:{block}"
            await audit({"forgery": name, "anchored": True, "at": 1}, "--checkpoint", checkpoint)
        for era in true["eras"]:
            epoch = era["from_height"] // tap.genesis.epoch_blocks
            path = sorted(Path(archive).glob("manifests/*.headers"))[epoch]
            original = path.read_bytes()
            for name, forge in FORGERIES.items():
                path.write_bytes(_resealed(original, forge))
                await audit({"forgery": name, "at": max(1, era["from_height"])})
            path.write_bytes(original)


def _resealed(file: bytes, forge: Callable[[Certificate], Certificate]) -> bytes:
    """A single export gives each file one frame."""
    preamble, frame = file[:PREAMBLE_BYTES], file[PREAMBLE_BYTES:]
    run = decode(HeaderRun, frame[FRAME_HEAD_BYTES:])
    payload = encode(replace(run, certificate=forge(run.certificate)))
    head = frame[:8] + struct.pack("<II", len(payload), crc32(payload))
    return preamble + head + struct.pack("<I", crc32(head, crc32(preamble[:-4]))) + payload
