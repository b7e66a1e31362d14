"""Writes golden cases of protocol version 3: `python write_version_3.py NEW_DIRECTORY`.

Each verdict is stated here, and never taken from a verifier.
"""

import sys
from dataclasses import replace
from pathlib import Path
from typing import Any

from golden_folder import Folder
from keyturn.accounts import AccountProof, Posting, StateSummary
from keyturn.blocks import Contents
from keyturn.committee import Committee, Terms
from keyturn.encoding import encode
from keyturn.hashing import digest, path_of
from keyturn.keys import Keys, PublicKey, Suite
from keyturn.proofs import ByCertificate, ProofFile
from keyturn.transfers import Claim, Open, Order, Outcome, Pay, Reason, Receipt, Rekey, Transfer
from ledger_cases import RECEIVER, SENDER
from seal_cases import SealCases
from write_golden import genesis_json
from written_chain import ZERO, Chain, found, signer, tree

TERMS = Terms(500, 2**20, None)
LATTICE = signer("payer", Suite.parse("lattice")).keys
BLANK = PublicKey(2, bytes(1952))
BULK = Order.bulk([Order(SENDER, bytes([n] * 16), 25, Pay(RECEIVER, n)) for n in (1, 2, 3)])
OUTCOMES = {
    **{f"member-{n}": (order, None) for n, order in enumerate(BULK.members())},
    "claim": (Order(SENDER, bytes(16), 25, Claim(LATTICE, 1, (ZERO,))), None),
    "weaker-keys": (Order(SENDER, bytes(16), 25, Rekey(LATTICE, b"")), Reason.WEAKER_KEYS),
    **{
        reason.name.lower().replace("_", "-"): (
            Order(SENDER, bytes(16), 25, Open(LATTICE, 1)),
            reason,
        )
        for reason in (
            Reason.NOT_AN_OPENER,
            Reason.CLASSICAL_CLOSED,
            Reason.TOO_MANY_ACCOUNTS,
            Reason.NO_QUOTA,
        )
    },
}


class Cases:
    def __init__(self, folder: Folder) -> None:
        self.folder, self.chain = folder, Chain(found("golden-3"))
        chain = self.chain
        chain.plan(10, "hybrid")
        chain.plan(20, "hybrid", version=3)
        chain.plan(30, "hybrid", version=3, terms=Terms(250, 2**21, 50))
        chain.plan(40, "lattice", version=3, terms=TERMS)

        self.listed = [(Transfer(order, b""), Outcome(why)) for order, why in OUTCOMES.values()]
        self.items = [encode(transfer) + encode(outcome) for transfer, outcome in self.listed]
        none, witnesses = tree([]), tree([b"a witness"])
        self.contents = Contents(0, ZERO, none, tree(self.items), none, witnesses=witnesses)
        self.posting = Posting(SENDER, 70, 0, ZERO)
        whole = encode(self.posting) + encode(LATTICE)
        short = (
            encode(self.posting) + b"\xff" + encode(LATTICE.suite) + digest("keys", encode(LATTICE))
        )
        self.leaves = [short, whole]
        self.state = StateSummary(20, tree(self.leaves), ZERO, ZERO, ZERO, ZERO)
        chain.grow(19)
        chain.add(self.contents, self.state.root)
        # The same contents under the tag of earlier versions.
        chain.add(digest("contents", encode(self.contents)))
        chain.grow(45)
        folder.case("genesis", "genesis", genesis_json(chain.genesis))
        self.seals = SealCases(folder, chain)

    def write(self) -> None:
        self.geneses()
        self.handovers()
        self.receipts()
        self.balances()
        chain = self.chain
        for height in (19, 20, 29, 30, 40):
            self.seals.evidence(f"height-{height}", chain.evidence(chain.headers[height]))
        runs = [encode(chain.run(epoch, min(10 * epoch + 9, 45))) for epoch in range(5)]
        data = b"".join(map(encode, runs))
        self.folder.case("all-versions", "history", data, handovers=self.seals.files)

    def geneses(self) -> None:
        for version, problem in ((3, None), (65535, "version 65535 is unknown")):
            data = genesis_json(self.chain.genesis, version=version)
            self.folder.case(f"genesis-version-{version}", "genesis", data, problem)

    def handovers(self) -> None:
        def case(name: str, number: int, problem: str | None, **changes: Any) -> None:
            new: Committee = replace(self.chain.committees[number], **changes)
            data = encode(self.chain.handover(new, new.first_height - 1))
            known = self.seals.files[: number - 1]
            self.folder.case(name, "handover", data, problem, handovers=known)

        case("activation-with-terms", 2, "terms must start", terms=TERMS)
        case("version-2-with-terms", 2, "terms must start", terms=TERMS, version=2)
        case("no-terms-after-activation", 3, "terms must start", terms=None)
        case("version-falls-from-3", 3, "version falls", version=2)
        case("unknown-version", 3, "version 65535 is unknown", version=65535)
        for name, least, most in (("block_ms", 20, 60_000), ("max_block_bytes", 2**20, 2**26)):
            for value in (least - 1, least, most, most + 1):
                problem = None if least <= value <= most else name
                terms = replace(TERMS, **{name: value})
                case(f"{name.replace('_', '-')}-{value}", 3, problem, terms=terms)
        *others, last = self.chain.committees[3].members
        case("keyless-member", 3, None, members=(*others, replace(last, keys=Keys(()))))
        # If this were invalid, one validator could make the activation impossible to verify.
        blank = replace(last, keys=Keys((last.keys.keys[0], BLANK)))
        case("activation-with-a-blank-key", 2, None, members=(*others, blank))

    def receipts(self) -> None:
        def case(
            name: str, place: int, problem: str | None, height: int = 20, **changes: Any
        ) -> None:
            header = self.chain.headers[height]
            receipt = Receipt(
                *self.listed[place], place, path_of(self.items, place), self.contents, header
            )
            support = ByCertificate(None, self.chain.certify(header))
            handovers = tuple(self.seals.handovers[:2])
            proof = ProofFile(
                self.chain.genesis.hash, replace(receipt, **changes), support, handovers
            )
            self.folder.case(f"receipt-{name}", "proof", proof.to_bytes(), problem)

        for place, name in enumerate(OUTCOMES):
            case(name, place, None)
        case("of-the-whole-bulk", 0, "does not lead", transfer=Transfer(BULK, b""))
        case("with-signatures", 0, "does not lead", transfer=Transfer(BULK.members()[0], bytes(64)))
        case("under-the-old-tag", 0, "not the header's", height=21)
        for name, witnesses in (("without-witnesses", None), ("other-witnesses", tree([]))):
            case(name, 0, "not the header's", contents=replace(self.contents, witnesses=witnesses))

    def balances(self) -> None:
        def case(name: str, place: int, keys: Keys, problem: str | None, **proved: int) -> None:
            proof = AccountProof(self.posting, keys, place, path_of(self.leaves, place), self.state)
            data = encode(self.chain.headers[20]) + encode(proof)
            self.folder.case(
                f"balance-{name}", "account", data, problem, account=SENDER.hex(), **proved
            )

        case("in-short-form", 0, LATTICE, None, balance=70)
        case("not-yet-converted", 1, LATTICE, None, balance=70)
        case("in-short-form-with-other-keys", 0, Keys((BLANK,)), "does not lead")
        case("in-short-form-with-no-keys", 0, Keys(()), "1 to 3 schemes")


if __name__ == "__main__":
    folder = Folder(Path(sys.argv[1]))
    Cases(folder).write()
    folder.finish()
