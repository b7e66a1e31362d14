"""Writes golden cases of protocol version 5: `python write_version_5.py NEW_DIRECTORY`.

Each verdict is stated here, and never taken from a verifier. Version 5's own forms are put together
byte by byte, and each ill-formed one is in its tree, so that only the decoder can refuse it.
"""

import sys
from dataclasses import replace
from pathlib import Path
from struct import pack

from golden_folder import Folder
from keyturn.accounts import Posting, StateSummary
from keyturn.blocks import Contents, Handover
from keyturn.committee import Lineage, SetBack
from keyturn.encoding import encode
from keyturn.hashing import Path as HashPath
from keyturn.hashing import digest, path_of
from keyturn.proofs import ByCertificate
from keyturn.sent import Sent
from ledger_cases import RECEIVER, SENDER
from seal_cases import SealCases, flip
from write_golden import genesis_json
from write_version_3 import TERMS
from write_version_4 import CLASSICAL, HYBRID, short_form
from written_chain import ZERO, Chain, found, root, tree

HEIGHT, REFERENCE, CREATED = 50, bytes([7]) * 16, 1_800_000_000_000
SETTLED, CANCELLED = b"\0", b"\1\x0b"
FIRST, SECOND = SetBack(40, 5000), SetBack(50, 9000)
NOT_ITS_FORM, ASTRAY = "not in its own form", "does not lead"


def details(memo: bytes = b"", created: int | None = None) -> bytes:
    return (b"\0" if created is None else pack("<BQ", 1, created)) + bytes([len(memo)]) + memo


def order(action: bytes, marked: bytes | None = None, long: int = 0) -> bytes:
    """It has version 5's form if it is given the `marked` details."""
    middle = b"" if marked is None else bytes([0xFE, long]) + marked
    return SENDER + REFERENCE + pack("<Q", 55) + middle + action


def order_id(encoded: bytes, long: int = 0) -> bytes:
    return pack(">Q", 55 | long << 63) + digest("transfer-id", encoded)[8:]


def bulk(of_second: bytes) -> bytes:
    return b"\3" + PAY[1:] + pack("<I", 1) + bytes(16) + PAY[1:] + of_second


def entry(height: int, marked: bytes, role: int, amount: int, outcome: bytes, left: int) -> bytes:
    start = pack("<QI", height, 0) + ZERO + REFERENCE + marked + bytes([role]) + SENDER
    return start + pack("<Q", amount) + outcome + pack("<Q", left)


def log_entry(transfer: bytes, outcome: int = 0, sender: int = 0) -> bytes:
    return pack("<I16sQI32sB", sender, REFERENCE, 45, 2, transfer, outcome)


def posting(entries: list[bytes]) -> bytes:
    running = ZERO
    for it in entries:
        running = digest("entry", running + it)
    return encode(Posting(SENDER, 70, len(entries), running))


def profile(memory: bytes) -> bytes:
    return b"\xfc" + memory + pack("<IIHBQ", 5, 2, 1, 3, 30)


def path(items: list[bytes], place: int) -> bytes:
    return encode(path_of(items, place), HashPath)


PAY, OPEN = b"\0" + RECEIVER + pack("<Q", 9), b"\1" + encode(CLASSICAL) + pack("<Q", 9)
MEMO, CANCEL = details(b"invoice 17"), order(b"\5", details())
HELD, DECLINED, EXPIRED = b"\2", b"\3", b"\4"
PLEDGE = RECEIVER + REFERENCE + SENDER + pack("<Q", 9) + MEMO
HOLD = b"\x0a" + PAY[1:] + pack("<I", 20)
ACTIONS: dict[str, tuple[bytes, bytes, str | None]] = {
    "opening-in-an-asset": (b"\6" + OPEN[1:] + b"\1\x0cGOLD99999999", SETTLED, None),
    "issue": (pack("<BQ", 7, 2**64 - 1), SETTLED, None),
    "redemption": (pack("<BQ", 8, 9), SETTLED, None),
    "suspension": (b"\x09" + RECEIVER + b"\3", SETTLED, None),
    "hold": (HOLD + b"\0", HELD, None),
    "bound-hold": (HOLD + b"\1" + ZERO, HELD, None),
    "acceptance": (b"\x0b" + PLEDGE, SETTLED, None),
    "decline": (b"\x0c" + PLEDGE, DECLINED, None),
    "expiry": (b"\x0d" + PLEDGE, EXPIRED, None),
    "atomic-bulk": (
        b"\x0e" + PAY + pack("<I", 1) + bytes(16) + MEMO + b"\1" + PLEDGE,
        b"\1\x18",
        None,
    ),
    "code-that-is-empty": (b"\6" + OPEN[1:] + b"\0\0", SETTLED, "capitals"),
    "code-of-13-bytes": (b"\6" + OPEN[1:] + b"\0\x0d" + b"A" * 13, SETTLED, "capitals"),
    "code-in-small-letters": (b"\6" + OPEN[1:] + b"\0\3Usd", SETTLED, "capitals"),
    "code-with-a-digit-first": (b"\6" + OPEN[1:] + b"\0\x031US", SETTLED, "capitals"),
    "suspension-of-a-fifth-kind": (b"\x09" + RECEIVER + b"\4", SETTLED, "unknown variant"),
    "leg-of-a-third-kind": (b"\x0e\2" + PLEDGE + bytes(4), SETTLED, "unknown variant"),
    "unknown-action": (b"\x0f", SETTLED, "unknown variant"),
    "unknown-outcome": (HOLD + b"\0", b"\5", "unknown variant"),
    "reason-after-the-last": (HOLD + b"\0", b"\1\x19", "unknown variant"),
}
ORDERS: dict[str, tuple[bytes, bytes, str | None]] = {
    "plain": (order(PAY), SETTLED, None),
    "memo-of-140-bytes": (order(PAY, details(b"\xff" * 140)), SETTLED, None),
    "created": (order(PAY, details(created=CREATED)), SETTLED, None),
    "created-at-0": (order(PAY, details(created=0)), SETTLED, None),
    "long": (order(PAY, details(), long=1), SETTLED, None),
    "dated-opening": (order(OPEN + b"\1", details()), SETTLED, None),
    "lasting-opening-with-a-memo": (order(OPEN + b"\0", MEMO), SETTLED, None),
    "bulk-with-a-later-memo": (order(bulk(MEMO), details()), SETTLED, None),
    "cancel": (CANCEL, CANCELLED, None),
    "memo-of-141-bytes": (order(PAY, details(bytes(141))), SETTLED, "at most 140"),
    "plain-but-marked": (order(PAY, details()), SETTLED, NOT_ITS_FORM),
    "plain-opening-but-marked": (order(OPEN + b"\0", details()), SETTLED, NOT_ITS_FORM),
    "plain-bulk-but-marked": (order(bulk(details()), details()), SETTLED, NOT_ITS_FORM),
    "unmarked-cancel": (order(b"\5"), CANCELLED, NOT_ITS_FORM),
    "long-is-2": (order(PAY, MEMO, long=2), SETTLED, "unknown variant"),
    "opening-of-a-third-kind": (order(OPEN + b"\2", MEMO), SETTLED, "unknown variant"),
    "unknown-reason": (order(PAY), b"\1\xc8", "unknown variant"),
    "unmarked-hold": (order(HOLD + b"\0"), HELD, NOT_ITS_FORM),
    **{name: (order(it[0], details()), it[1], it[2]) for name, it in ACTIONS.items()},
}

RECEIVED = entry(41, b"\xfe" + details(b"rent", CREATED), 3, 79, SETTLED, 79)
# Each has a role, an amount, an outcome and the balance after it.
FIRST_ENTRIES = {
    "an-issue": (5, 9, SETTLED, 9),
    "an-end-of-its-own": (11, 9, SETTLED, 0),
    "an-accepted-hold": (12, 9, SETTLED, 0),
    "a-declined-hold": (12, 9, DECLINED, 9),
    "an-expired-hold": (12, 9, EXPIRED, 9),
    "a-hold-for-it": (13, 9, HELD, 0),
}
PAGES: dict[str, tuple[list[bytes], str | None]] = {
    "with-details-and-a-cancel": (
        [RECEIVED, entry(42, b"", 0, 9, SETTLED, 70), entry(43, b"", 4, 0, CANCELLED, 70)],
        None,
    ),
    # An opening balance of 0 follows only from the right change for the first entry.
    **{
        f"that-starts-with-{name}": ([entry(41, b"", *it), entry(42, b"", 3, 1, SETTLED, 70)], None)
        for name, it in FIRST_ENTRIES.items()
    },
    "with-empty-details": ([RECEIVED, entry(42, b"\xfe" + details(), 0, 9, SETTLED, 70)], "empty"),
}

POSTING, SENT = posting([RECEIVED]), encode(Sent(3, ZERO, 29))
LASTING, FROZEN = profile(b"\0\0"), profile(b"\0\1" + SENT)
DATED = profile(pack("<B5Q", 1, CREATED - 9, 48, CREATED - 5, 56, CREATED))
# Each account's leaf, up to its keys. The first is the sender of the log's entries.
ACCOUNTS = {
    "lasting": POSTING + LASTING,
    "with-a-frozen-record": POSTING + FROZEN,
    "dated": POSTING + DATED,
    "with-no-profile-yet": POSTING + b"\xfe" + SENT,
    "with-both": POSTING + b"\xfe" + SENT + LASTING,
    "of-a-third-kind": POSTING + profile(b"\2"),
    **{name: posting(entries) + LASTING for name, (entries, _) in PAGES.items()},
}
LEAVES = [start + encode(CLASSICAL) for start in ACCOUNTS.values()]
LEAVES.append(POSTING + DATED + short_form("hybrid", encode(HYBRID)))
LOG = {
    "plain": log_entry(order_id(order(PAY))),
    "long": log_entry(order_id(order(PAY, MEMO, long=1), long=1), outcome=1),
    "cancelled": log_entry(order_id(CANCEL), outcome=12),
    "held": log_entry(order_id(ORDERS["hold"][0]), outcome=255),
    "declined": log_entry(order_id(ORDERS["decline"][0]), outcome=254),
    "strangers": log_entry(order_id(order(PAY)), sender=1),
    "odd": log_entry(order_id(order(PAY)), outcome=200),
}


class Cases:
    def __init__(self, folder: Folder) -> None:
        self.folder, self.chain = folder, Chain(found("golden-5"))
        chain = self.chain
        chain.plan(10, "classical", version=4)
        chain.plan(20, "classical", version=5, terms=TERMS)
        for height, set_backs in ((30, ()), (40, (FIRST,)), (50, (FIRST, SECOND))):
            chain.plan(height, "classical", 5, TERMS, Lineage((), set_backs))
        self.items = [it + bytes(4) + outcome for it, outcome, _ in ORDERS.values()]
        none = tree([])
        self.contents = Contents(0, ZERO, none, tree(self.items), none, witnesses=none)
        self.old_state = encode(StateSummary(HEIGHT, tree(LEAVES), ZERO, ZERO, ZERO, ZERO))
        log = pack("<QQ", 20, len(LOG)) + root([*LOG.values()])
        self.state = b"\xff" * 8 + log + ZERO + encode(none) + self.old_state
        chain.grow(HEIGHT - 1)
        self.header = chain.add(self.contents, digest("state", self.state))
        folder.case("genesis", "genesis", genesis_json(chain.genesis))
        self.seals = SealCases(folder, chain)

    def write(self) -> None:
        self.folder.case(
            "genesis-version-5", "genesis", genesis_json(self.chain.genesis, version=5)
        )
        self.lineages()
        self.receipts()
        self.balances()
        self.pages()
        self.log_proofs()

    def lineages(self) -> None:
        def case(name: str, number: int, lineage: Lineage | None, problem: str) -> None:
            new = replace(self.chain.committees[number], lineage=lineage)
            data = encode(self.chain.handover(new, new.first_height - 1))
            known = self.seals.files[: number - 1]
            self.folder.case(f"lineage-{name}", "handover", data, problem, handovers=known)

        case("at-the-activation", 2, Lineage(), "a lineage must start")
        case("missing", 3, None, "a lineage must start")
        case("with-an-invented-set-back", 3, Lineage((), (SetBack(25, 1),)), "set-backs")
        case("with-a-set-back-to-come", 3, Lineage((), (FIRST,)), "after the committee's")
        case("that-forgets-a-set-back", 5, Lineage((), (SECOND,)), "set-backs")
        case("that-changes-a-set-back", 5, Lineage((), (SetBack(40, 1), SECOND)), "set-backs")
        unsorted = Lineage()
        object.__setattr__(unsorted, "time_set_backs", (SECOND, FIRST))
        case("out-of-order", 5, unsorted, "rising order")

    def receipts(self) -> None:
        def case(name: str, place: int, item: bytes, problem: str | None) -> None:
            receipt = item + pack("<I", place) + path(self.items, place) + block
            file = b"KTNPROOF\1\0" + self.chain.genesis.hash + b"\1" + receipt + support
            self.folder.case(f"receipt-{name}", "proof", file, problem)

        block = encode(self.contents) + encode(self.header)
        support = b"\0" + encode(ByCertificate(None, self.chain.certify(self.header)))
        support += encode(self.seals.handovers, tuple[Handover, ...]) + b"\0"
        for place, (name, (*_, problem)) in enumerate(ORDERS.items()):
            case(name, place, self.items[place], problem)
        case("without-its-memo", 1, self.items[0], ASTRAY)
        case("with-another-memo", 1, flip(self.items[1], 100), ASTRAY)

        start = b"KTNPROOF\1\0" + self.chain.genesis.hash + b"\2" + encode(self.header)
        start += LOG["plain"] + bytes(8) + path([*LOG.values()], 0)
        start += self.account("lasting") + self.state
        for name, shown, problem in (
            ("with-no-order", b"\0", None),
            ("with-its-order", b"\1" + order(PAY), None),
            ("with-another-amount", b"\1" + flip(order(PAY), -8), "not that of the log's entry"),
        ):
            self.folder.case(f"log-receipt-{name}", "proof", start + shown + support, problem)

    def account(self, name: str, shown: bytes | None = None) -> bytes:
        """A proof, up to its state."""
        place = [*ACCOUNTS].index(name)
        return (
            (shown or ACCOUNTS[name]) + encode(CLASSICAL) + pack("<I", place) + path(LEAVES, place)
        )

    def balances(self) -> None:
        def case(name: str, proof: bytes, problem: str | None = None, state: bytes = b"") -> None:
            data = encode(self.header) + proof + (state or self.state)
            proved = {} if problem else {"balance": 70}
            self.folder.case(
                f"balance-{name}", "account", data, problem, account=SENDER.hex(), **proved
            )

        for name in ("lasting", "with-a-frozen-record", "dated", "with-no-profile-yet"):
            case(name, self.account(name))
        last = len(LEAVES) - 1
        case(
            "in-short-form",
            POSTING + DATED + encode(HYBRID) + pack("<I", last) + path(LEAVES, last),
        )
        case("with-a-record-and-a-profile", self.account("with-both"), "and a profile")
        case("of-a-third-kind", self.account("of-a-third-kind"), "unknown variant")
        case("hiding-its-record", self.account("with-a-frozen-record", POSTING + LASTING), ASTRAY)
        case("hiding-its-profile", self.account("dated", POSTING), ASTRAY)
        case("with-another-floor", self.account("dated", POSTING + flip(DATED, 2)), ASTRAY)
        case("hiding-the-log", self.account("lasting"), "not the header's", self.old_state)

    def pages(self) -> None:
        def case(name: str, account: str, entries: list[bytes], problem: str | None) -> None:
            data = ZERO + pack("<I", len(entries)) + b"".join(entries)
            data += b"\1" + self.account(account) + self.state + encode(self.header)
            given: dict[str, object] = {"account": SENDER.hex(), "from": 0, "to": HEIGHT}
            if problem is None:
                given |= {"through": HEIGHT, "opening": 0, "closing": 70, "entries": len(entries)}
            self.folder.case(name, "page", data, problem, **given)

        for name, (entries, problem) in PAGES.items():
            case(name, name, entries, problem)
        name, ((first, *rest), _) = next(iter(PAGES.items()))
        case("with-another-memo", name, [first.replace(b"rent", b"gift"), *rest], "do not give")

    def log_proofs(self) -> None:
        def proof(name: str, shown: bytes = b"", shift: int = 0, state: bytes = b"") -> bytes:
            place, state = [*LOG].index(name), state or self.state
            header = replace(self.header, state=digest("state", state))
            inclusion = (
                (shown or LOG[name]) + pack("<Q", place + shift) + path([*LOG.values()], place)
            )
            return encode(header) + inclusion + self.account("lasting") + state

        def valid(name: str, logged: str, asked: bytes, fate: str) -> None:
            self.folder.case(name, "logged", proof(logged), order=asked.hex(), fate=fate)

        def invalid(name: str, data: bytes, problem: str, asked: bytes = order(PAY)) -> None:
            self.folder.case(name, "logged", data, problem, order=asked.hex())

        valid("the-same-order", "plain", order(PAY), "settled")
        valid("a-later-attempt", "plain", flip(order(PAY), 50), "settled")
        valid("a-long-attempt", "plain", order(PAY, details(), long=1), "settled")
        valid("a-short-attempt", "long", order(PAY, MEMO), "rejected")
        valid("another-amount", "plain", flip(order(PAY), -8), "conflict")
        valid("another-memo", "long", order(PAY, details(b"invoice 18")), "conflict")
        valid("a-cancelled-payment", "cancelled", order(PAY), "cancelled")
        valid("the-cancel-itself", "cancelled", CANCEL, "cancelled")
        valid("a-hold", "held", ORDERS["hold"][0], "held")
        valid("a-hold-with-other-terms", "held", ORDERS["bound-hold"][0], "conflict")
        valid("a-decline", "declined", ORDERS["decline"][0], "declined")
        invalid("another-reference", proof("plain"), "says nothing", flip(order(PAY), 32))
        invalid("a-dated-order", proof("plain"), "says nothing", ORDERS["created"][0])
        invalid("another-senders-order", proof("plain"), "another account", flip(order(PAY)))
        invalid("a-strangers-entry", proof("strangers"), "another sender")
        invalid("an-unknown-outcome", proof("odd"), "unknown outcome")
        invalid("another-outcome", proof("plain", flip(LOG["plain"], -1)), ASTRAY)
        invalid("another-height", proof("plain", flip(LOG["plain"], 20)), ASTRAY)
        invalid("another-index", proof("plain", shift=1), ASTRAY)
        invalid("an-index-that-wraps", proof("plain", shift=2**32), "outside the tree")
        invalid("a-state-with-no-log", proof("plain", state=self.old_state), "no log")


if __name__ == "__main__":
    folder = Folder(Path(sys.argv[1]))
    Cases(folder).write()
    folder.finish()
