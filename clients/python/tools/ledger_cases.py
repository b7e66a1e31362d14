"""Golden proof files, account proofs and statement pages."""

from dataclasses import replace
from functools import reduce

from golden_folder import Folder
from keyturn.accounts import (
    AccountProof,
    Entry,
    Posting,
    PostingProof,
    Role,
    StatementPage,
    StateSummary,
)
from keyturn.blocks import Contents, Handover
from keyturn.encoding import encode
from keyturn.hashing import path_of
from keyturn.keys import Suite
from keyturn.proofs import ByCertificate, ByCheckpoint, Checkpoint, ProofFile
from keyturn.transfers import Order, Outcome, Pay, Reason, Receipt
from written_chain import ZERO, Chain, signer, tree

PAYER, PAYEE = (signer(name, Suite.parse("classical")) for name in ("payer", "payee"))
SENDER, RECEIVER = PAYER.keys.account_id, PAYEE.keys.account_id


class LedgerCases:
    def __init__(self, folder: Folder, chain: Chain) -> None:
        """Adds blocks 1 to 25, with payments in each of the first three eras."""
        self.folder, self.chain = folder, chain
        self.entries: list[Entry] = []
        self.receipts: dict[int, Receipt] = {}
        self.postings: dict[int, PostingProof] = {}
        self.accounts: dict[int, AccountProof] = {}
        for height in (2, 4, 6, 15, 25):
            chain.grow(height - 1)
            self.add_block(height)

    def add_block(self, height: int) -> None:
        """One payment of 10 that settles, and one of 500 that does not."""
        balance = 90 - 5 * len(self.entries)
        transfers = []
        for position, outcome in enumerate((Outcome(), Outcome(Reason.INSUFFICIENT_FUNDS))):
            amount, reference = 10 if outcome.settled else 500, bytes([height, position] * 8)
            order = Order(SENDER, reference, height, Pay(RECEIVER, amount))
            transfers.append((order.sign(PAYER, self.chain.genesis.hash), outcome))
            self.entries.append(
                Entry(
                    height,
                    position,
                    order.id,
                    reference,
                    Role.PAYER,
                    RECEIVER,
                    amount,
                    outcome,
                    balance,
                )
            )
        posting = Posting(SENDER, balance, len(self.entries), self.hash_before(len(self.entries)))
        other = Posting(RECEIVER, 200 - balance, 0, ZERO)
        items = [encode(transfer) + encode(outcome) for transfer, outcome in transfers]
        postings = [encode(posting), encode(other)]
        accounts = [postings[0] + encode(PAYER.keys), postings[1] + encode(PAYEE.keys)]
        contents = Contents(0, ZERO, tree([]), tree(items), tree(postings))
        state = StateSummary(height, tree(accounts), ZERO, ZERO, ZERO, ZERO)
        header = self.chain.add(contents, state.root)
        self.receipts[height] = Receipt(*transfers[1], 1, path_of(items, 1), contents, header)
        self.postings[height] = PostingProof(posting, 0, path_of(postings, 0), contents)
        self.accounts[height] = AccountProof(posting, PAYER.keys, 0, path_of(accounts, 0), state)

    def hash_before(self, count: int) -> bytes:
        return reduce(lambda before, entry: entry.hash_after(before), self.entries[:count], ZERO)

    def write(self, handovers: list[Handover]) -> None:
        proofs = {
            height: ProofFile(
                self.chain.genesis.hash,
                receipt,
                ByCertificate(None, self.chain.certify(receipt.header)),
                tuple(handovers[: height // 10]),
            )
            for height, receipt in self.receipts.items()
        }
        self.unanchored(proofs)
        self.anchored(proofs)
        self.by_hashes()
        self.balances()
        self.statements()

    def proof(
        self, name: str, proof: ProofFile, problem: str | None = None, anchor: int = 0
    ) -> None:
        given = {"checkpoint": str(Checkpoint(anchor, self.chain.hashes[anchor]))} if anchor else {}
        self.folder.case(name, "proof", proof.to_bytes(), problem, **given)

    def unanchored(self, proofs: dict[int, ProofFile]) -> None:
        for era, height in (("classical", 2), ("hybrid", 15), ("lattice", 25)):
            self.proof(f"receipt-{era}", proofs[height])
        good, receipt = proofs[2], self.receipts[2]
        cheaper = replace(receipt.transfer.order, action=Pay(RECEIVER, 1))
        for name, wrong, problem in (
            ("other-outcome", replace(receipt, outcome=Outcome()), "does not lead"),
            (
                "other-amount",
                replace(receipt, transfer=cheaper.sign(PAYER, good.network)),
                "does not lead",
            ),
            ("other-position", replace(receipt, position=0), "does not lead"),
            ("position-past-end", replace(receipt, position=3), "outside the tree"),
            ("long-path", replace(receipt, path=(*receipt.path, ZERO)), "wrong length"),
            (
                "other-contents",
                replace(self.receipts[4], header=receipt.header),
                "not the header's",
            ),
            ("other-block", self.receipts[4], "does not commit"),
        ):
            self.proof(f"receipt-{name}", replace(good, subject=wrong), problem)
        self.proof("block", replace(good, subject=receipt.header))
        self.proof("another-network", replace(good, network=ZERO), "another network")
        self.proof("without-handovers", replace(proofs[15], handovers=()), "another committee")
        first = proofs[15].handovers[0]
        self.proof("spare-handover", replace(good, handovers=(first,)))
        self.proof("repeated-handover", replace(good, handovers=(first, first)), "not in order")
        broken = replace(first, seal=self.chain.certify(first.header, (0, 2)))
        self.proof("bad-spare-handover", replace(good, handovers=(broken,)), "not a quorum")
        data = good.to_bytes()
        self.folder.case("trailing-byte", "proof", data + b"\0", "trailing bytes")
        self.folder.case("format-2", "proof", data[:8] + b"\2" + data[9:], "not of format 1")
        self.folder.case("other-magic", "proof", b"X" + data[1:], "not a proof file")

    def anchored(self, proofs: dict[int, ProofFile]) -> None:
        headers = self.chain.headers
        self.proof(
            "above-checkpoint", replace(proofs[25], checkpoint_header=headers[12]), anchor=12
        )
        self.proof(
            "above-sealed-checkpoint", replace(proofs[15], checkpoint_header=headers[9]), anchor=9
        )
        self.proof(
            "at-checkpoint", replace(proofs[4], checkpoint_header=headers[4]), "at or below", 4
        )
        self.proof(
            "below-checkpoint", replace(proofs[4], checkpoint_header=headers[12]), "at or below", 12
        )
        self.proof("without-checkpoint-header", proofs[6], "checkpoint's header", 3)
        self.proof(
            "wrong-checkpoint-header",
            replace(proofs[6], checkpoint_header=headers[2]),
            "checkpoint's header",
            3,
        )
        # Whoever has the classical keys can write a history that never migrates.
        forged = Chain(self.chain.genesis)
        forged.grow(16)
        lie = ProofFile(
            forged.genesis.hash,
            forged.headers[16],
            ByCertificate(None, forged.certify(forged.headers[16])),
            checkpoint_header=headers[12],
        )
        self.proof("forged-history-unanchored", lie)
        self.proof("forged-history-anchored", lie, "do not descend", 12)
        by_hashes = ProofFile(lie.network, forged.headers[3], ByCheckpoint(forged.ancestry(3, 12)))
        self.proof("forged-history-by-hashes", by_hashes, "does not end", 12)

    def by_hashes(self) -> None:
        chain, network = self.chain, self.chain.genesis.hash
        for height, anchor in ((2, 7), (2, 10), (15, 55), (25, 30)):
            support = ByCheckpoint(chain.ancestry(height, anchor))
            self.proof(
                f"hashes-from-{height}-to-{anchor}",
                ProofFile(network, self.receipts[height], support),
                anchor=anchor,
            )
        itself = ProofFile(network, chain.headers[55], ByCheckpoint(None))
        self.proof("checkpoint-itself", itself, anchor=55)
        self.proof("checkpoint-unanchored", itself, "needs a checkpoint")
        self.proof("checkpoint-of-another-height", itself, "does not end", 54)
        via = chain.ancestry(15, 55)
        for name, wrong, problem in (
            ("changed-in-epoch", replace(via, in_epoch=(ZERO, *via.in_epoch[1:])), "does not lead"),
            (
                "changed-across-epochs",
                replace(via, across_epochs=(ZERO, *via.across_epochs[1:])),
                "does not lead",
            ),
            (
                "short-across-epochs",
                replace(via, across_epochs=via.across_epochs[1:]),
                "wrong length",
            ),
        ):
            self.proof(
                f"hashes-{name}",
                ProofFile(network, chain.headers[15], ByCheckpoint(wrong)),
                problem,
                55,
            )

    def balances(self) -> None:
        good, header = self.accounts[4], encode(self.chain.headers[4])
        self.folder.case(
            "balance", "account", header + encode(good), account=SENDER.hex(), balance=80
        )
        for name, wrong, account, problem in (
            (
                "raised",
                replace(good, posting=replace(good.posting, balance=81)),
                SENDER,
                "does not lead",
            ),
            ("with-other-keys", replace(good, keys=PAYEE.keys), SENDER, "does not lead"),
            ("of-earlier-state", self.accounts[2], SENDER, "not the header's"),
            ("of-another-account", good, RECEIVER, "another account"),
        ):
            self.folder.case(
                f"balance-{name}", "account", header + encode(wrong), problem, account=account.hex()
            )

    def statements(self) -> None:
        def page(start: int, end: int, height: int) -> StatementPage:
            entries = tuple(self.entries[start:end])
            return StatementPage(
                self.hash_before(start), entries, self.postings[height], self.chain.headers[height]
            )

        whole, middle = page(0, 6, 6), page(1, 6, 6)
        for name, good, first, last, proved in (
            ("whole", whole, 0, 6, (6, 100, 70, 6)),
            ("by-state", replace(whole, anchor=self.accounts[6]), 0, 6, (6, 100, 70, 6)),
            ("one-block", middle, 4, 4, (4, 90, 80, 2)),
            ("quiet-block", middle, 5, 5, (5, 80, 80, 0)),
            ("first-of-two-pages", middle, 3, 99, (6, 90, 70, 4)),
        ):
            asked = {"account": SENDER.hex(), "from": first, "to": last}
            result = dict(zip(("through", "opening", "closing", "entries"), proved, strict=True))
            self.folder.case(f"statement-{name}", "page", encode(good), None, **asked, **result)
        entries = whole.entries
        for name, wrong, account, first, problem in (
            (
                "entry-left-out",
                replace(whole, entries=entries[:2] + entries[3:]),
                SENDER,
                0,
                "account's hash",
            ),
            ("last-entry-left-out", page(0, 5, 6), SENDER, 0, "account's hash"),
            ("first-entry-left-out", middle, SENDER, 2, "starts too late"),
            ("no-entries", page(6, 6, 6), SENDER, 0, "starts too late"),
            ("of-another-account", whole, RECEIVER, 0, "another account"),
            ("before-the-range", whole, SENDER, 7, "ends before"),
            (
                "old-posting",
                replace(page(0, 4, 4), header=whole.header),
                SENDER,
                0,
                "not the header's",
            ),
            (
                "old-state",
                replace(page(0, 4, 6), anchor=self.accounts[4]),
                SENDER,
                0,
                "not the header's",
            ),
        ):
            asked = {"account": account.hex(), "from": first, "to": 99}
            self.folder.case(f"statement-{name}", "page", encode(wrong), problem, **asked)
