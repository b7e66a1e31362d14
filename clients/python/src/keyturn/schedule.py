"""The committees that a verifier knows, and every check that takes a certificate."""

from bisect import bisect_right
from dataclasses import dataclass, replace
from typing import Self

from .blocks import Certificate, Commit, Evidence, Handover, Header
from .committee import Committee
from .encoding import encode
from .errors import Invalid, require
from .genesis import Genesis
from .keys import Suite, rises


@dataclass(frozen=True)
class Schedule:
    """Immutable, so that a proof that fails leaves nothing behind. Start with `Schedule(genesis)`."""

    genesis: Genesis
    handovers: tuple[Handover, ...] = ()
    first: Committee | None = None
    """A trusted committee to start at, in place of that of genesis."""

    @property
    def newest(self) -> Committee:
        return self._numbered(len(self.handovers))

    def committee(self, height: int) -> Committee:
        """The one committee, and so the one suite, that can certify `height`."""
        require(height >= self._numbered(0).first_height, "the height is before the schedule")
        number = bisect_right(self.handovers, height, key=lambda h: h.committee.first_height)
        return self._numbered(number)

    def eras(self) -> list[tuple[int, Suite]]:
        """Each suite with its first height."""
        eras = [(self._numbered(0).first_height, self._numbered(0).suite)]
        for handover in self.handovers:
            if handover.committee.suite != eras[-1][1]:
                eras.append((handover.committee.first_height, handover.committee.suite))
        return eras

    def add(self, handover: Handover) -> Self:
        """Verifies a handover, and returns the longer schedule."""
        header, old, new = handover.header, self.newest, handover.committee
        require(header.committee == old.hash, "the handover is not from the newest committee")
        require(header.next_committee == new.hash, "the header names another next committee")
        require(self._ends_epoch(header.height), "the handover is not at an epoch's end")
        require(new.first_height == header.height + 1, "the committee has the wrong first height")
        require(new.number == old.number + 1, "the committee has the wrong number")
        require(new.version >= old.version, "the protocol version falls")
        has_terms = new.terms is not None
        require(
            has_terms == (old.version >= 3), "terms must start after the activation of version 3"
        )
        has_lineage = new.lineage is not None
        require(has_lineage == (old.version >= 5), "a lineage must start after version 5 has")
        inherited = tuple(it for it in new.time_set_backs if it.height < new.first_height)
        require(inherited == old.time_set_backs, "the earlier set-backs of the time differ")
        require(new.access.closed or not old.access.closed, "the handover opens a closed network")
        self.check_commit(header, handover.seal)
        new.check()
        new.check_ratchet(old)
        return replace(self, handovers=(*self.handovers, handover))

    def check_evidence(self, evidence: Evidence) -> None:
        header, via = evidence.header, evidence.via
        if via is None:
            self.check_commit(header, evidence.certificate)
            return
        epoch_blocks = self.genesis.epoch_blocks
        same_epoch = header.height // epoch_blocks == via.descendant.height // epoch_blocks
        require(same_epoch, "the certificate is of another epoch")
        self._check_fit(header)
        via.check(header, epoch_blocks)
        self.check_commit(via.descendant, evidence.certificate)

    def check_commit(self, header: Header, certificate: Certificate) -> None:
        """Raises `Invalid` unless the certificate commits the header."""
        self._check_fit(header)
        statement = certificate.statement
        require(statement.ballot == Commit(header.hash), "the ballot does not commit this block")
        require(statement.height == header.height, "the certificate is of another height")
        require(statement.round >= header.round, "the certificate is of an earlier round")
        self._check_votes(certificate)

    def _check_votes(self, certificate: Certificate) -> None:
        committee = self.committee(certificate.statement.height)
        ids = [entry.signer for entry in certificate.signers]
        require(rises(ids), "the signers' ids do not rise")
        require(all(i in committee.keyed for i in ids), "a signer is not a keyed member")
        weight = sum(committee.keyed[i].weight for i in ids)
        require(committee.is_quorum(weight), "the signers are not a quorum")
        signed = committee.hash + encode(certificate.statement)
        for entry in certificate.signers:
            keys = committee.keyed[entry.signer].keys
            try:
                keys.check(entry.signatures, self.genesis.hash, "vote", signed)
            except Invalid as error:
                raise Invalid(f"validator {entry.signer}: {error}") from None

    def _check_fit(self, header: Header) -> None:
        require(header.height > 0, "height 0 has no header")
        committee = self.committee(header.height)
        require(header.committee == committee.hash, "the header names another committee")
        may_announce = self._ends_epoch(header.height) and committee is self.newest
        scheduled = header.next_committee == self.committee(header.height + 1).hash
        require(scheduled or may_announce, "the header names another next committee")

    def _ends_epoch(self, height: int) -> bool:
        return (height + 1) % self.genesis.epoch_blocks == 0

    def _numbered(self, place: int) -> Committee:
        return (
            self.handovers[place - 1].committee if place else self.first or self.genesis.committee
        )
