"""Decides, with no network, whether a header is committed."""

from functools import reduce
from itertools import starmap
from threading import Lock
from uuid import UUID

from . import forks
from .anchors import CheckpointStatus, Era
from .blocks import Evidence, Handover, Header
from .errors import Invalid, require
from .expectations import Expected
from .genesis import Genesis
from .proofs import ByCertificate, ByCheckpoint, Checkpoint, ProofFile, Subject
from .schedule import Schedule
from .seen import SeenBlocks
from .transfers import Receipt


class Verifier:
    """Trusts a genesis and any checkpoint, by default its own, and remembers what it has verified.

    Threads may share one.
    """

    def __init__(self, genesis: Genesis, checkpoint: Checkpoint | None = None) -> None:
        self.genesis = genesis
        checkpoint, self._earlier = genesis.checkpoints(checkpoint)
        self.checkpoint = checkpoint
        is_from_file = checkpoint == genesis.checkpoint
        self.checkpoint_header = genesis.checkpoint_header if is_from_file else None
        self.schedule = Schedule(genesis)
        self.checkpoint_status = CheckpointStatus(checkpoint)
        self._seen = SeenBlocks(checkpoint)
        self._newest_number = 0
        forks.register(self)

    def renew(self) -> None:
        self._lock = Lock()

    @property
    def height(self) -> int:
        """The highest that it knows to be committed."""
        return self._seen.height

    @property
    def anchored(self) -> bool:
        """Whether it has a checkpoint that no verified proof has shown to be too old.

        If not, whoever breaks the keys of a past committee can deceive this verifier.
        """
        return self.checkpoint_status.anchored

    def verify(
        self,
        proof: ProofFile,
        *,
        sender: bytes | None = None,
        reference: str | bytes | UUID | None = None,
        to: bytes | None = None,
        amount: int | None = None,
        allow_rejected: bool = False,
    ) -> Subject:
        """Returns the proof's subject. It raises `Invalid`, and learns nothing, if the proof is false.

        It also raises that unless the subject is a transfer with each term that is given, and
        `Rejected` if the ledger rejected it. After a `Fork` it believes nothing more.
        """
        require(proof.network == self.genesis.hash, "the proof is of another network")
        if not isinstance(proof.subject, Header):
            proof.subject.check()
        forks.renew_if_forked()
        with self._lock:
            self._seen.check_no_fork()
            if isinstance(proof.support, ByCheckpoint):
                self._verify_by_checkpoint(proof.header, proof.support)
            else:
                self._verify_by_certificate(proof, proof.support)
        Expected(sender, reference, to, amount, allow_rejected).check_subject(proof.subject)
        return proof.subject

    def _verify_by_checkpoint(self, header: Header, support: ByCheckpoint) -> None:
        if self.checkpoint is None:
            raise Invalid("the proof needs a checkpoint")
        end = header if support.path is None else support.path.descendant
        is_trusted = any(it and it.is_of(end) for it in (self.checkpoint, self._earlier))
        require(is_trusted, "the proof does not end at the checkpoint")
        if support.path is not None:
            support.path.check(header, self.genesis.epoch_blocks)
        self._seen.add([header, end])
        if self.checkpoint.is_of(end):
            self.checkpoint_header = end

    def _verify_by_certificate(self, proof: ProofFile, support: ByCertificate) -> None:
        anchor = self.checkpoint_header or proof.checkpoint_header
        is_short = bool(proof.handovers) and proof.handovers[0].committee.number > 1
        if is_short:
            start, later = self._start_at_checkpoint(proof.handovers, anchor)
        else:
            numbers = [handover.committee.number for handover in proof.handovers]
            require(numbers == [*range(1, len(numbers) + 1)], "the handovers are not in order")
            start, later = self.schedule, proof.handovers[self.schedule.newest.number :]
        schedule = reduce(Schedule.add, later, start)
        if self.checkpoint is not None:
            _check_descent(self.checkpoint, anchor, schedule, proof.header)
        schedule.check_evidence(Evidence(proof.header, support.via, support.certificate))
        if isinstance(proof.subject, Receipt) and proof.subject.outcome.needs_version_7:
            version = schedule.committee(proof.header.height).version
            require(
                version >= 7, f"its outcome is an unknown variant in protocol version {version}"
            )

        certified = [support.via.descendant] if support.via else []
        headers = [proof.header, *certified, *(handover.header for handover in later)]
        number = schedule.committee(proof.header.height).number
        self._seen.add(headers, by_old_keys=number < self._newest_number)
        self._newest_number = max(self._newest_number, schedule.newest.number)
        if not is_short:
            self.schedule = schedule
        if self.checkpoint is not None:
            self.checkpoint_header = anchor
            self.checkpoint_status.judge_by(starmap(Era, schedule.eras()), schedule.newest)

    def _start_at_checkpoint(
        self, handovers: tuple[Handover, ...], anchor: Header | None
    ) -> tuple[Schedule, tuple[Handover, ...]]:
        """A schedule that skips to the committee which `anchor` names, and the later handovers."""
        if self.checkpoint is not None and anchor is not None:
            for place, handover in enumerate(handovers):
                if handover.committee.hash == anchor.next_committee:
                    handover.committee.check()
                    return Schedule(self.genesis, first=handover.committee), handovers[place + 1 :]
        raise Invalid("a short proof needs a checkpoint that names one of its committees")


def _check_descent(
    checkpoint: Checkpoint, anchor: Header | None, schedule: Schedule, header: Header
) -> None:
    require(header.height > checkpoint.height, "no certificate counts at or below the checkpoint")
    if anchor is None or not checkpoint.is_of(anchor):
        raise Invalid("the proof lacks the checkpoint's header")
    descends = anchor.next_committee == schedule.committee(checkpoint.height + 1).hash
    require(descends, "the committees do not descend from the checkpoint's")
