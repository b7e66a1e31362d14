"""Writes golden cases of protocol version 4: `python write_version_4.py NEW_DIRECTORY`.

Each verdict is stated here, and never taken from a verifier. Leaves and ill-formed owners are put
together byte by byte.
"""

import sys
from dataclasses import replace
from pathlib import Path

from golden_folder import Folder
from keyturn.accounts import AccountProof, Posting, StateSummary
from keyturn.blocks import Contents
from keyturn.encoding import encode
from keyturn.hashing import digest, path_of
from keyturn.keys import Keys, Suite
from keyturn.owners import Joint, Owner
from keyturn.proofs import ByCertificate, ProofFile
from keyturn.sent import Sent
from keyturn.transfers import Claim, Open, Order, Outcome, Pay, Receipt, Rekey, Transfer
from ledger_cases import RECEIVER, SENDER
from seal_cases import SealCases
from write_golden import genesis_json
from write_version_3 import TERMS
from written_chain import ZERO, Chain, found, signer, tree

CLASSICAL, HYBRID, LATTICE = (
    signer(f"holder-{name}", Suite.parse(name)).keys for name in ("classical", "hybrid", "lattice")
)
MIXED, STRONG = Joint.of(2, [CLASSICAL, HYBRID, LATTICE]), Joint.of(1, [HYBRID, LATTICE])
AFTER = digest("sent", b"an earlier order")
SENT, POSTING = Sent(3, AFTER, 29), Posting(SENDER, 70, 5, ZERO)
BULK = Order.bulk(
    [Order(SENDER, bytes([n] * 16), 5000, Pay(RECEIVER, n), after=AFTER) for n in (1, 2)]
)
ORDERS = {
    "long-member-0": BULK.members()[0],
    "long-member-1": BULK.members()[1],
    "joint-opening": Order(SENDER, bytes(16), 35, Open(MIXED, 1)),
    "long-joint-rekey": Order(SENDER, bytes(16), 5000, Rekey(STRONG, b""), after=AFTER),
    "joint-claim": Order(SENDER, bytes(16), 35, Claim(STRONG, 1, (ZERO,))),
}


def joint_bytes(threshold: int, *holders: Keys) -> bytes:
    return bytes([0xFD, threshold]) + encode(holders, tuple[Keys, ...])


def short_form(suite: str, owner: bytes) -> bytes:
    return b"\xff" + encode(Suite.parse(suite)) + digest("keys", owner)


WITH_SENT = encode(POSTING) + b"\xfe" + encode(SENT)
TWIN = Keys((HYBRID.keys[1],))
ILL_FORMED = {
    "one-holder": (joint_bytes(1, CLASSICAL), "2 to 8 holders"),
    "threshold-0": (joint_bytes(0, CLASSICAL, LATTICE), "threshold"),
    "threshold-3-of-2": (joint_bytes(3, CLASSICAL, LATTICE), "threshold"),
    "holders-out-of-order": (joint_bytes(1, LATTICE, CLASSICAL), "not in order"),
    "a-key-twice": (joint_bytes(2, HYBRID, TWIN), "same key"),
    "an-empty-holder": (joint_bytes(1, Keys(()), CLASSICAL), "no key"),
}
LEAVES = {
    "sole": WITH_SENT + encode(CLASSICAL),
    "joint": WITH_SENT + joint_bytes(2, *MIXED.holders),
    "short-mixed": WITH_SENT + short_form("classical", encode(MIXED)),
    "short-strong": encode(POSTING) + short_form("hybrid", encode(STRONG)),
    "short-by-the-strongest": WITH_SENT + short_form("lattice", encode(MIXED)),
    **{name: WITH_SENT + owner for name, (owner, _) in ILL_FORMED.items()},
}


class Cases:
    def __init__(self, folder: Folder) -> None:
        self.folder, self.chain = folder, Chain(found("golden-4"))
        chain = self.chain
        chain.plan(10, "classical", version=3)
        chain.plan(20, "hybrid", version=3, terms=TERMS)
        chain.plan(30, "hybrid", version=4, terms=TERMS)
        self.items = [encode(Transfer(it, b"")) + encode(Outcome()) for it in ORDERS.values()]
        none = tree([])
        self.contents = Contents(0, ZERO, none, tree(self.items), none, witnesses=none)
        self.state = StateSummary(30, tree([*LEAVES.values()]), ZERO, ZERO, ZERO, ZERO)
        chain.grow(29)
        self.header = chain.add(self.contents, self.state.root)
        folder.case("genesis", "genesis", genesis_json(chain.genesis))
        self.seals = SealCases(folder, chain)

    def write(self) -> None:
        self.folder.case(
            "genesis-version-4", "genesis", genesis_json(self.chain.genesis, version=4)
        )
        self.repeated_keys()
        self.receipts()
        self.balances()

    def repeated_keys(self) -> None:
        def case(name: str, number: int, version: int, place: int, problem: str | None) -> None:
            """The last member takes the first one's key at `place`."""
            committee = self.chain.committees[number]
            first, second, last = committee.members
            keys = list(last.keys.keys)
            keys[place] = first.keys.keys[place]
            members = (first, second, replace(last, keys=Keys(tuple(keys))))
            new = replace(committee, version=version, members=members)
            data = encode(self.chain.handover(new, new.first_height - 1))
            known = self.seals.files[: number - 1]
            self.folder.case(f"repeated-{name}", "handover", data, problem, handovers=known)

        case("classical-key-beside-a-lattice-one", 3, 4, 0, None)
        case("classical-key-in-version-3", 3, 3, 0, "appears twice")
        case("lattice-key", 3, 4, 1, "appears twice")
        case("key-of-a-classical-committee", 1, 4, 0, "appears twice")

    def receipts(self) -> None:
        def case(name: str, place: int, order: Order, problem: str | None) -> None:
            path = path_of(self.items, place)
            receipt = Receipt(
                Transfer(order, b""), Outcome(), place, path, self.contents, self.header
            )
            support = ByCertificate(None, self.chain.certify(self.header))
            proof = ProofFile(
                self.chain.genesis.hash, receipt, support, tuple(self.seals.handovers)
            )
            self.folder.case(f"receipt-{name}", "proof", proof.to_bytes(), problem)

        for place, (name, order) in enumerate(ORDERS.items()):
            case(name, place, order, None)
        for name, after in (("without-its-after", None), ("with-another-after", ZERO)):
            case(name, 0, replace(BULK.members()[0], after=after), "does not lead")

    def balances(self) -> None:
        def case(
            name: str,
            leaf: str,
            sent: Sent | None,
            owner: Owner | bytes,
            problem: str | None = None,
        ) -> None:
            place = [*LEAVES].index(leaf)
            path = path_of([*LEAVES.values()], place)
            proof = encode(AccountProof(POSTING, CLASSICAL, place, path, self.state, sent=sent))
            keys = owner if isinstance(owner, bytes) else encode(owner)
            data = encode(self.header) + proof.replace(encode(CLASSICAL), keys)
            proved = {} if problem else {"balance": POSTING.balance}
            self.folder.case(
                f"balance-{name}", "account", data, problem, account=SENDER.hex(), **proved
            )

        case("with-a-sent-record", "sole", SENT, CLASSICAL)
        case("without-its-sent-record", "sole", None, CLASSICAL, "does not lead")
        case(
            "with-an-older-sent-record", "sole", replace(SENT, count=2), CLASSICAL, "does not lead"
        )
        case("joint", "joint", SENT, MIXED)
        case("joint-in-short-form", "short-mixed", SENT, MIXED)
        case("joint-with-no-record-yet", "short-strong", None, STRONG)
        case(
            "joint-with-a-lower-threshold",
            "short-mixed",
            SENT,
            replace(MIXED, threshold=1),
            "does not lead",
        )
        case(
            "joint-under-its-strongest-suite",
            "short-by-the-strongest",
            SENT,
            MIXED,
            "does not lead",
        )
        for name, (owner, problem) in ILL_FORMED.items():
            case(f"joint-with-{name}", name, SENT, owner, problem)


if __name__ == "__main__":
    folder = Folder(Path(sys.argv[1]))
    Cases(folder).write()
    folder.finish()
