"""Golden certificates, evidence, handovers and histories."""

from dataclasses import replace
from typing import Any

from golden_folder import Folder
from keyturn.blocks import Certificate, Evidence, Handover, Header, Prepare, Signature, Skip
from keyturn.committee import Committee, Member
from keyturn.encoding import encode
from keyturn.history import HeaderRun
from keyturn.keys import Keys, PublicKey, Suite
from written_chain import EPOCH, ZERO, Chain, commit, found, members, signer
from zip215_cases import edge_keys, edge_signatures

CLASSICAL, HYBRID = Suite.parse("classical"), Suite.parse("hybrid")
WRONG_SUITE = "not of the suite"


def flip(data: bytes, index: int = 0) -> bytes:
    changed = bytearray(data)
    changed[index] ^= 1
    return bytes(changed)


def with_last(certificate: Certificate, signatures: bytes) -> Certificate:
    *others, last = certificate.signers
    return replace(certificate, signers=(*others, Signature(last.signer, signatures)))


class SealCases:
    def __init__(self, folder: Folder, chain: Chain) -> None:
        self.folder, self.chain = folder, chain
        self.handovers = [chain.handover(c, c.first_height - 1) for c in chain.committees[1:]]
        self.files: list[str] = []
        for number, handover in enumerate(self.handovers, 1):
            file = folder.case(
                f"committee-{number}", "handover", encode(handover), handovers=self.files[:]
            )
            self.files.append(file)

    def write(self) -> None:
        for activation in (10, 20, 40, 50):
            self.boundary(activation)
        for era, height in (("classical", 5), ("hybrid", 15), ("lattice", 25)):
            self.quorums(era, self.chain.headers[height])
        self.halves()
        self.statements()
        self.zip215()
        self.paths()
        self.bad_handovers()
        self.bad_members()
        self.shapes()
        self.ratchet()
        self.histories()

    def evidence(self, name: str, evidence: Evidence, problem: str | None = None) -> None:
        # One committee past the header's own, so that a verifier has the next era's keys at hand.
        known = self.files[: evidence.header.height // EPOCH + 1]
        self.folder.case(name, "evidence", encode(evidence), problem, handovers=known)

    def certificate(
        self, name: str, header: Header, certificate: Certificate, problem: str | None = None
    ) -> None:
        self.evidence(name, Evidence(header, None, certificate), problem)

    def boundary(self, activation: int) -> None:
        chain = self.chain
        for height in (activation - 1, activation, activation + 1):
            header = chain.headers[height]
            other = chain.committee(activation if height < activation else activation - 1)
            self.evidence(f"height-{height}", chain.evidence(header))
            wrong = chain.sign(commit(header), suite=other.suite)
            self.certificate(f"height-{height}-other-eras-suite", header, wrong, WRONG_SUITE)
            if activation <= 20:
                claim = replace(header, committee=other.hash, next_committee=other.hash)
                wrong = chain.sign(commit(claim), committee=other)
                self.certificate(
                    f"height-{height}-other-eras-committee", claim, wrong, "another committee"
                )

    def quorums(self, era: str, header: Header) -> None:
        chain = self.chain
        everyone = chain.certify(header, (0, 1, 2))
        foreign = Chain(found("another")).sign(
            commit(header), committee=chain.committee(header.height)
        )
        for name, certificate, problem in (
            ("everyone", everyone, None),
            ("two-thirds", chain.certify(header, (0, 2)), "not a quorum"),
            ("repeated-signer", chain.certify(header, (0, 0)), "do not rise"),
            (
                "quorum-and-bad-signature",
                with_last(everyone, flip(everyone.signers[2].signatures)),
                "validator 2: a bad",
            ),
            ("another-chain", foreign, "validator 0: a bad"),
        ):
            self.certificate(f"{era}-{name}", header, certificate, problem)

    def halves(self) -> None:
        header = self.chain.headers[15]
        good = self.chain.certify(header)
        first, last = (vote.signatures for vote in good.signers)
        alone = self.chain.sign(commit(header), suite=CLASSICAL).signers[1].signatures
        for name, signatures, problem in (
            ("classical-half-only", last[:64], WRONG_SUITE),
            ("lattice-half-only", last[64:], WRONG_SUITE),
            ("bad-classical-half", flip(last, 33), "bad ed25519"),
            ("bad-lattice-half", flip(last, 64), "bad ml-dsa-65"),
            ("halves-of-two-signers", last[:64] + first[64:], "bad ml-dsa-65"),
            ("halves-swapped", last[64:] + last[:64], "bad ed25519"),
            ("half-signed-alone", alone + last[64:], "bad ed25519"),
            ("extra-byte", last + b"\0", WRONG_SUITE),
        ):
            self.certificate(f"hybrid-{name}", header, with_last(good, signatures), problem)
        for era, height, half, problem in (
            ("classical", 5, slice(64), "bad ed25519"),
            ("lattice", 25, slice(64, None), "bad ml-dsa-65"),
        ):
            header = self.chain.headers[height]
            good = self.chain.certify(header)
            both = self.chain.sign(commit(header), suite=HYBRID).signers[1].signatures
            self.certificate(f"{era}-extra-scheme", header, with_last(good, both), WRONG_SUITE)
            self.certificate(f"{era}-half-of-hybrid", header, with_last(good, both[half]), problem)

    def statements(self) -> None:
        chain, header = self.chain, self.chain.headers[5]
        said = commit(header)
        for name, certificate, problem in (
            ("later-round", chain.sign(replace(said, round=2)), None),
            ("earlier-round", chain.sign(replace(said, round=0)), "earlier round"),
            ("other-height", chain.sign(replace(said, height=6)), "another height"),
            ("prepare", chain.sign(replace(said, ballot=Prepare(header.hash))), "does not commit"),
            ("skip", chain.sign(replace(said, ballot=Skip())), "does not commit"),
            ("other-block", chain.certify(replace(header, time_ms=0)), "does not commit"),
            ("no-signers", chain.sign(said, ()), "not a quorum"),
            ("falling-signers", chain.sign(said, (1, 0)), "do not rise"),
            ("stranger", chain.sign(said, (0, 1, 3)), "not a keyed member"),
        ):
            self.certificate(f"certificate-{name}", header, certificate, problem)
        self.evidence("header-at-height-0", chain.evidence(replace(header, height=0)), "height 0")
        for name, wrong, known, problem in (
            ("announces-mid-epoch", replace(header, next_committee=ZERO), 0, "next committee"),
            ("announces-at-epochs-end", chain.headers[9], 0, None),
            (
                "hides-handover",
                replace(chain.headers[9], next_committee=header.committee),
                1,
                "next committee",
            ),
            ("of-unknown-committee", chain.headers[10], 0, "another committee"),
        ):
            data = encode(chain.evidence(wrong))
            self.folder.case(
                f"header-{name}", "evidence", data, problem, handovers=self.files[:known]
            )
        good = encode(chain.evidence(header))
        self.folder.case("trailing-byte", "evidence", good + b"\0", "trailing bytes")
        self.folder.case("cut-short", "evidence", good[:-1], "cut short")
        self.folder.case("option-2", "evidence", good[:244] + b"\2" + good[245:], "unknown variant")
        self.folder.case(
            "endless-list", "evidence", good[:290] + b"\xff" * 4 + good[294:], "cut short"
        )

    def zip215(self) -> None:
        header, voter = self.chain.headers[5], signer(1, CLASSICAL)
        signed = header.committee + encode(commit(header))
        message = voter.keys.message(self.chain.genesis.hash, "vote", signed)
        for name, signature, valid in edge_signatures(voter, message):
            certificate = with_last(self.chain.certify(header), signature)
            self.certificate(
                f"zip215-{name}", header, certificate, None if valid else "bad ed25519"
            )
        for name, key, valid in edge_keys(signer(2, CLASSICAL).keys.keys[0].key):
            committee = self.with_member(keys=Keys((PublicKey(1, key),)))
            self.handover(f"key-{name}", committee, None if valid else "not acceptable")

    def paths(self) -> None:
        chain = self.chain
        for height, later in ((1, 9), (8, 9), (10, 13), (22, 29)):
            via = chain.ancestry(height, later)
            evidence = Evidence(chain.headers[height], via, chain.certify(via.descendant))
            self.evidence(f"path-from-{height}-to-{later}", evidence)
        header, via = chain.headers[3], chain.ancestry(3, 9)
        for name, wrong, problem in (
            ("changed", replace(via, in_epoch=(ZERO, *via.in_epoch[1:])), "does not lead"),
            ("short", replace(via, in_epoch=via.in_epoch[:-1]), "wrong length"),
            ("long", replace(via, in_epoch=(*via.in_epoch, ZERO)), "wrong length"),
            ("with-epochs", replace(via, across_epochs=(ZERO,)), "wrong length"),
            ("of-a-neighbour", chain.ancestry(2, 9), "does not lead"),
            ("to-itself", replace(via, descendant=header), "outside the tree"),
            ("to-another-epoch", chain.ancestry(3, 12), "another epoch"),
        ):
            self.evidence(
                f"path-{name}", Evidence(header, wrong, chain.certify(wrong.descendant)), problem
            )

    def successor(self, **changes: Any) -> Committee:
        """Committee 0 again from height 10, but for `changes`."""
        return replace(replace(self.chain.committees[0], number=1, first_height=10), **changes)

    def with_member(self, **changes: Any) -> Committee:
        *others, last = members(CLASSICAL)
        return self.successor(members=(*others, replace(last, **changes)))

    def handover(
        self, name: str, to: Committee | Handover, problem: str | None, height: int = 9
    ) -> None:
        handover = to if isinstance(to, Handover) else self.chain.handover(to, height)
        known = self.files[: height // EPOCH]
        self.folder.case(name, "handover", encode(handover), problem, handovers=known)

    def bad_handovers(self) -> None:
        chain = self.chain
        good = chain.handover(self.successor(), 9)
        self.handover("same-members", good, None)
        self.handover("mid-epoch", self.successor(first_height=6), "epoch's end", height=5)
        self.handover("late-first-height", self.successor(first_height=20), "first height")
        self.handover("skipped-number", self.successor(number=2), "wrong number")
        self.handover("unknown-version", self.successor(version=3), "version 3 is unknown")
        self.handover(
            "unannounced", replace(good, committee=self.with_member(weight=2)), "another next"
        )
        self.handover(
            "two-thirds-seal",
            replace(good, seal=chain.certify(good.header, (0, 2))),
            "not a quorum",
        )
        first = self.handovers[0]
        by_heirs = chain.sign(commit(first.header), committee=first.committee)
        self.handover("sealed-by-successor", replace(first, seal=by_heirs), WRONG_SUITE)
        self.handover("skipped-committee", self.handovers[1], "not from the newest")
        falls = replace(chain.committees[3], number=4, first_height=40, version=1)
        self.handover("version-falls", falls, "version falls", height=39)

    def bad_members(self) -> None:
        old, new = members(CLASSICAL), members(HYBRID)
        for name, committee, problem in (
            ("with-no-keys", self.with_member(keys=Keys(())), None),
            ("with-no-weight", self.with_member(weight=0), "bad weight"),
            ("with-most-weight", self.with_member(weight=2**40), None),
            ("with-too-much-weight", self.with_member(weight=2**40 + 1), "bad weight"),
            ("with-repeated-id", self.with_member(id=1), "do not rise"),
            ("with-repeated-key", self.with_member(keys=old[0].keys), "appears twice"),
            ("with-key-outside-suite", self.with_member(keys=new[2].keys), "outside the suite"),
            ("with-control-character", self.with_member(operator="a\x7f"), "operator name"),
            ("with-long-name", self.with_member(operator="é" * 33), "operator name"),
            (
                "keyed-two-thirds",
                self.successor(suite=HYBRID, members=(new[0], old[1], new[2])),
                "not a quorum",
            ),
        ):
            self.handover(f"member-{name}", committee, problem)
        self.unkeyed_voter((new[0], new[1], old[2]))

    def unkeyed_voter(self, mixed: tuple[Member, ...]) -> None:
        committee = self.successor(suite=HYBRID, members=mixed)
        data = encode(self.chain.handover(committee, 9))
        known = [self.folder.case("member-lacks-new-key", "handover", data)]
        header = replace(
            self.chain.headers[10], committee=committee.hash, next_committee=committee.hash
        )
        quorum = self.chain.sign(commit(header), committee=committee)
        late = self.chain.sign(commit(header), (2,), committee, CLASSICAL)
        for name, signers, problem in (
            ("abstains", quorum.signers, None),
            ("votes", quorum.signers + late.signers, "not a keyed member"),
        ):
            data = encode(Evidence(header, None, replace(quorum, signers=signers)))
            self.folder.case(f"unkeyed-member-{name}", "evidence", data, problem, handovers=known)

    def shapes(self) -> None:
        *others, last = members(HYBRID)
        keys, suite = replace(last.keys), replace(HYBRID)
        # The constructors refuse these shapes.
        object.__setattr__(keys, "keys", keys.keys[::-1])
        object.__setattr__(suite, "schemes", suite.schemes[::-1])
        falling = self.successor(suite=HYBRID, members=(*others, replace(last, keys=keys)))
        self.handover("falling-keys", falling, "keys need")
        self.handover("falling-suite", self.successor(suite=suite), "a suite needs")
        for count, problem in ((1024, None), (1025, "too many members")):
            giant = replace(members(CLASSICAL)[0], weight=10_000)
            crowd = (Member(i, "x", 1, Keys(())) for i in range(1, count))
            self.handover(f"{count}-members", self.successor(members=(giant, *crowd)), problem)

    def ratchet(self) -> None:
        for name, height, text, version, problem in (
            ("classical-to-lattice", 9, "lattice", 1, "more than one scheme"),
            ("hybrid-to-classical", 19, "classical", 1, "strength falls"),
            ("lattice-to-classical", 29, "classical", 1, "strength falls"),
            ("lattice-to-hybrid", 29, "hybrid", 1, None),
            ("scheme-of-later-version", 9, "ed25519+ml-dsa-87", 1, "not usable"),
            ("65-to-87", 39, "ml-dsa-87", 2, "more than one scheme"),
            ("both-to-65", 49, "ml-dsa-65", 2, "strength falls"),
        ):
            suite = Suite.parse(text)
            committee = Committee(height // EPOCH + 1, height + 1, version, suite, members(suite))
            self.handover(f"ratchet-{name}", committee, problem, height)

    def histories(self) -> None:
        chain = self.chain

        def history(name: str, runs: list[HeaderRun], known: int, problem: str | None) -> None:
            data = b"".join(encode(encode(run)) for run in runs)
            self.folder.case(name, "history", data, problem, handovers=self.files[:known])

        runs = [chain.run(epoch, min(55, epoch * EPOCH + 9)) for epoch in range(6)]
        first, second = runs[:2]
        changed = replace(first, headers=(replace(first.headers[0], time_ms=0), *first.headers[1:]))
        extra = replace(first, headers=(*first.headers, second.headers[0]))
        old_suite = chain.sign(second.certificate.statement, suite=CLASSICAL)
        history("all-eras", runs, 5, None)
        history("open-epoch", [chain.run(0, 4)], 0, None)
        history("changed-header", [changed], 0, "does not commit")
        history("empty-run", [replace(first, headers=())], 0, "empty or passes")
        history("run-past-epoch", [extra], 0, "empty or passes")
        history("short-run", [chain.run(0, 8), second], 1, "stops short")
        history("missing-epoch", [first, runs[2]], 2, "epoch 1 is missing")
        history("missing-handover", [first, second], 0, "handover at height 9")
        history("old-suite", [first, replace(second, certificate=old_suite)], 1, WRONG_SUITE)
        for field in ("parent", "earlier_epochs"):
            header = replace(chain.headers[10], **dict[str, Any]({field: ZERO}))
            run = HeaderRun(
                1,
                header.parent,
                header.earlier_epochs,
                second.headers[:1],
                header.committee,
                chain.certify(header),
            )
            history(
                f"sealed-with-wrong-{field.replace('_', '-')}", [first, run], 1, "does not follow"
            )
