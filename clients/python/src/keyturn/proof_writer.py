"""Puts together proof files, which must convince someone who remembers nothing."""

from . import fetching
from .blocks import Evidence, Handover, Header
from .committee import Committee
from .errors import require
from .node import Node
from .proofs import ByCertificate, ByCheckpoint, ProofFile, header_of
from .schedule import Schedule
from .transfers import Receipt
from .trust import Trust


class ProofWriter:
    """Fetches the handovers below the client's anchor when a file first needs them."""

    def __init__(self, trust: Trust) -> None:
        self._trust, self._genesis = trust, trust.genesis
        self._from_genesis = Schedule(trust.genesis)
        self._checkpoint_header: Header | None = None
        self._checkpoint_committee: Committee | None = None
        self._from_checkpoint: tuple[Handover, Schedule] | None = None

    def write(self, node: Node, subject: Header | Receipt, evidence: Evidence | None) -> ProofFile:
        """The subject's header has been proved, by `evidence` if that is given."""
        header, checkpoint, network = header_of(subject), self._trust.checkpoint, self._genesis.hash
        if checkpoint is not None and self._checkpoint_header is None:
            self._checkpoint_header = fetching.checkpoint_header(node, checkpoint)
        start = self._checkpoint_header
        if start is not None and header.height <= start.height:
            path = None
            if header.height < start.height:
                _, path = fetching.ancestor(node, header.height, start, self._genesis.epoch_blocks)
                path.check(header, self._genesis.epoch_blocks)
            return ProofFile(network, subject, ByCheckpoint(path))

        # Verifiers pass over the seal of a file's first handover, unless that is handover 1.
        if start is None or self._committee_after(node, start).number <= 1:
            schedule, handovers = self.from_genesis(node, header), []
        else:
            first, schedule = self._since_checkpoint(node, start, header)
            handovers = [first]
        handovers += [h for h in schedule.handovers if h.committee.first_height <= header.height]
        if evidence is None:
            evidence = fetching.unverified_evidence(node, header)
            schedule.check_evidence(evidence)
        support = ByCertificate(evidence.via, evidence.certificate)
        return ProofFile(network, subject, support, tuple(handovers), start)

    def from_genesis(self, node: Node, header: Header, is_next: bool = False) -> Schedule:
        """A schedule that holds a proved header's committee, or the one that it names as next."""
        self._from_genesis = self._extend(node, self._from_genesis, header, is_next)
        return self._from_genesis

    def _committee_after(self, node: Node, start: Header) -> Committee:
        if start.next_committee == self._genesis.committee.hash:
            return self._genesis.committee
        self._checkpoint_committee = self._checkpoint_committee or fetching.next_committee(
            node, start
        )
        return self._checkpoint_committee

    def _since_checkpoint(
        self, node: Node, start: Header, header: Header
    ) -> tuple[Handover, Schedule]:
        """The handover to the checkpoint's committee, and the schedule from there on."""
        if self._from_checkpoint is None:
            committee = self._committee_after(node, start)
            first = fetching.whole_handovers(node, committee.number - 1)[0]
            require(first.committee == committee, "the handover is to another committee")
            schedule = Schedule(self._genesis, first=committee)
        else:
            first, schedule = self._from_checkpoint
        self._from_checkpoint = first, self._extend(node, schedule, header, is_next=False)
        return self._from_checkpoint

    def _extend(self, node: Node, schedule: Schedule, header: Header, is_next: bool) -> Schedule:
        """Nothing is kept of a line of handovers that misses the header, since it may be forged."""
        height, goal = (
            header.height + is_next,
            header.next_committee if is_next else header.committee,
        )
        while schedule.committee(height).hash != goal:
            newest = schedule.newest
            require(newest.first_height < height, "the handovers miss the header's committee")
            held = self._trust.recent_handovers.get(newest.number + 1)
            for handover in [held] if held else fetching.unverified_handovers(node, newest):
                if schedule.newest.hash != goal:
                    schedule = schedule.add(handover)
                    node.note_step("handover of a proof", schedule.newest.number)
        return schedule
