"""A small chain with known keys, built from the specification, that can also be made wrong."""

from collections.abc import Sequence
from dataclasses import replace
from hashlib import sha256

from keyturn.blocks import (
    Ancestry,
    Certificate,
    Commit,
    Contents,
    Evidence,
    Handover,
    Header,
    Signature,
    VoteStatement,
)
from keyturn.committee import Committee, Lineage, Member, Terms
from keyturn.encoding import encode
from keyturn.genesis import Allocation, Founder, Genesis
from keyturn.hashing import GrowingTree, Tree, digest, path_of
from keyturn.history import HeaderRun, StoredHeader
from keyturn.keys import Suite
from keyturn.schemes import find_scheme
from keyturn.signer import Signer

EPOCH = 10
ZERO = bytes(32)
# Validators 0 and 1 are a quorum, and 0 and 2 weigh exactly two thirds.
WEIGHTS = (3, 2, 1)
QUORUM = (0, 1)


def root(items: Sequence[bytes]) -> bytes:
    return GrowingTree(items).root()


def tree(items: Sequence[bytes]) -> Tree:
    return Tree(len(items), root(items))


def signer(owner: object, suite: Suite) -> Signer:
    schemes = map(find_scheme, suite.schemes)
    return Signer(*(s.from_seed(sha256(f"{owner}/{s.name}".encode()).digest()) for s in schemes))


def members(suite: Suite) -> tuple[Member, ...]:
    return tuple(
        Member(i, f"operator-{i}", w, signer(i, suite).keys) for i, w in enumerate(WEIGHTS)
    )


def found(name: str) -> Genesis:
    suite, founders = Suite.parse("classical"), []
    for member in members(suite):
        founder = Founder(member.operator, member.weight, member.keys, b"")
        proof = signer(member.id, suite).sign(
            digest("name", encode(name)), "founder", founder.terms()
        )
        founders.append(replace(founder, proof=proof))
    allocation = Allocation(2, 200, ZERO)
    return Genesis(1, name, 1000, EPOCH, 500, 10, 2**20, 1, suite, tuple(founders), allocation)


class Chain:
    """Blocks whose roots are arbitrary unless given. They are never executed."""

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self.headers: dict[int, Header] = {}
        self.hashes = [genesis.hash]
        self.committees = [genesis.committee]

    def committee(self, height: int) -> Committee:
        return [c for c in self.committees if c.first_height <= height][-1]

    def plan(
        self,
        first_height: int,
        suite: str,
        version: int = 1,
        terms: Terms | None = None,
        lineage: Lineage | None = None,
    ) -> None:
        parsed, number = Suite.parse(suite), len(self.committees)
        self.committees.append(
            Committee(
                number, first_height, version, parsed, members(parsed), terms=terms, lineage=lineage
            )
        )

    def add(self, contents: Contents | bytes = ZERO, state: bytes = ZERO) -> Header:
        height = len(self.hashes)
        header = Header(
            height=height,
            parent=self.hashes[-1],
            round=1,
            time_ms=1000 + 500 * height,
            committee=self.committee(height).hash,
            next_committee=self.committee(height + 1).hash,
            contents=contents.hash if isinstance(contents, Contents) else contents,
            state=state,
            earlier_epochs=root(self._epoch_roots(height // EPOCH)),
            earlier_blocks=root(self._epoch(height // EPOCH)),
        )
        self.headers[height] = header
        self.hashes.append(header.hash)
        return header

    def grow(self, height: int) -> None:
        while len(self.hashes) <= height:
            self.add()

    def sign(
        self,
        statement: VoteStatement,
        ids: Sequence[int] = QUORUM,
        committee: Committee | None = None,
        suite: Suite | None = None,
    ) -> Certificate:
        committee = committee or self.committee(statement.height)
        signed = committee.hash + encode(statement)
        votes = (
            Signature(
                i, signer(i, suite or committee.suite).sign(self.genesis.hash, "vote", signed)
            )
            for i in ids
        )
        return Certificate(statement, tuple(votes))

    def certify(self, header: Header, ids: Sequence[int] = QUORUM) -> Certificate:
        return self.sign(commit(header), ids)

    def evidence(self, header: Header) -> Evidence:
        return Evidence(header, None, self.certify(header))

    def ancestry(self, height: int, later: int) -> Ancestry:
        (epoch, offset), (last_epoch, last_offset) = divmod(height, EPOCH), divmod(later, EPOCH)
        if epoch == last_epoch:
            return Ancestry(
                self.headers[later], path_of(self._epoch(epoch)[:last_offset], offset), ()
            )
        across = path_of(self._epoch_roots(last_epoch), epoch)
        return Ancestry(self.headers[later], path_of(self._epoch(epoch), offset), across)

    def handover(self, committee: Committee, height: int) -> Handover:
        """A really sealed handover to any committee at any height."""
        header = replace(self.headers[height], next_committee=committee.hash)
        return Handover(header, self.certify(header), committee)

    def run(self, epoch: int, last: int) -> HeaderRun:
        headers = [self.headers[h] for h in range(max(1, epoch * EPOCH), last + 1)]
        stored = tuple(StoredHeader(h.round, h.time_ms, h.contents, h.state) for h in headers)
        first, end = headers[0], headers[-1]
        return HeaderRun(
            epoch, first.parent, first.earlier_epochs, stored, end.next_committee, self.certify(end)
        )

    def _epoch(self, epoch: int) -> list[bytes]:
        return self.hashes[epoch * EPOCH : (epoch + 1) * EPOCH]

    def _epoch_roots(self, count: int) -> list[bytes]:
        return [root(self._epoch(epoch)) for epoch in range(count)]


def commit(header: Header) -> VoteStatement:
    return VoteStatement(header.height, header.round, Commit(header.hash))
