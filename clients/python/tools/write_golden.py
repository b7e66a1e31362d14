"""Writes golden cases from the specification: `python write_golden.py NEW_DIRECTORY`.

Each verdict is stated here, and never taken from a verifier.
"""

import json
import sys
from pathlib import Path

from golden_folder import Folder
from keyturn.genesis import Genesis
from keyturn.schemes import find_scheme
from ledger_cases import LedgerCases
from seal_cases import SealCases
from written_chain import Chain, found


def genesis_json(genesis: Genesis, **changes: object) -> bytes:
    validators = [
        vars(founder)
        | {
            "keys": [
                {"scheme": find_scheme(k.scheme).name, "key": k.key.hex()}
                for k in founder.keys.keys
            ],
            "proof": founder.proof.hex(),
        }
        for founder in genesis.validators
    ]
    first = genesis.accounts
    accounts = {"count": first.count, "supply": str(first.supply), "root": first.root.hex()}
    fields = {name: getattr(genesis, name) for name in genesis.__dataclass_fields__}
    fields |= {"suite": str(genesis.suite), "validators": validators, "accounts": accounts}
    return (json.dumps(fields | changes, indent=2) + "\n").encode()


def genesis_cases(folder: Folder, genesis: Genesis) -> None:
    folder.case("genesis", "genesis", genesis_json(genesis))
    founders = json.loads(genesis_json(genesis))["validators"]
    cases: list[tuple[str, dict[str, object], str | None]] = [
        ("suite-alias", {"suite": "classical"}, None),
        (
            "upper-case-hex",
            {"validators": [founders[0] | {"proof": founders[0]["proof"].upper()}]},
            None,
        ),
        ("format-2", {"format": 2}, "format 2 is unknown"),
        ("version-3", {"version": 3}, "version 3 is unknown"),
        ("unknown-field", {"comment": ""}, "comment"),
        ("short-epoch", {"epoch_blocks": 9}, "epoch_blocks"),
        ("fractional-number", {"block_ms": 500.5}, "not a whole number"),
        ("proofs-of-another-name", {"name": "other"}, "bad ed25519 signature"),
        ("no-validators", {"validators": []}, "not a quorum"),
        ("repeated-founder", {"validators": [*founders, founders[0]]}, "appears twice"),
        ("raised-weight", {"validators": [founders[0] | {"weight": 4}]}, "bad ed25519 signature"),
        ("founders-lack-keys", {"suite": "hybrid"}, "not a quorum"),
    ]
    for name, changes, problem in cases:
        folder.case(f"genesis-{name}", "genesis", genesis_json(genesis, **changes), problem)
    folder.case("genesis-bad-name", "genesis", genesis_json(found("a\tb")), "bad name")
    keyless = [*founders[:2], founders[2] | {"keys": [], "proof": ""}]
    folder.case(
        "genesis-keyless-founder",
        "genesis",
        genesis_json(genesis, validators=keyless),
        "lacks a key",
    )
    for name, old, new, problem in (
        ("unknown-field-in-key", b'"key":', b'"note": 1, "key":', "just the fields"),
        ("supply-with-separator", b'"200"', b'"2_00"', "not a decimal string"),
        ("loose-names", b'"ed25519"', b'" Ed25519 "', None),
        ("numbered-scheme", b'"scheme": "ed25519"', b'"scheme": "1"', "unknown"),
        ("supply-with-sign", b'"200"', b'"+200"', None),
        ("repeated-field", b"{", b'{"block_ms": 20,', "appears twice"),
    ):
        folder.case(
            f"genesis-{name}", "genesis", genesis_json(genesis).replace(old, new, 1), problem
        )


def main(directory: Path) -> None:
    folder, chain = Folder(directory), Chain(found("golden"))
    chain.plan(10, "hybrid")
    chain.plan(20, "lattice")
    chain.plan(30, "lattice", version=2)
    chain.plan(40, "ml-dsa-65+ml-dsa-87", version=2)
    chain.plan(50, "ml-dsa-87", version=2)
    ledger = LedgerCases(folder, chain)
    chain.grow(55)

    genesis_cases(folder, chain.genesis)
    seals = SealCases(folder, chain)
    seals.write()
    ledger.write(seals.handovers)
    folder.finish()


if __name__ == "__main__":
    main(Path(sys.argv[1]))
