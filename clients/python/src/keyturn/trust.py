"""What a client trusts: the newest committee that it has verified, and the header that names it.

That committee's certificates prove later blocks, and hash paths to that header prove earlier
ones. So no signature under older keys can mislead the client, or stop it.
"""

import logging
import secrets
import time
import warnings
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import replace
from pathlib import Path
from threading import Lock

from . import fetching, forks
from .anchors import AnchorFile, CheckpointStatus, Era, TrustAnchor
from .blocks import Evidence, Handover, Header
from .committee import Committee
from .errors import Invalid, NodeError, require
from .genesis import Genesis
from .node import Node
from .proofs import Checkpoint
from .schedule import Schedule
from .seen import SeenBlocks

# The payments of one block share its certificate, which is 341 KB with 150 hybrid validators.
KEPT_PROOFS = 32
# So that a receipt's file does not have to fetch again what was just verified.
KEPT_HANDOVERS = 32
_WAIT_S = 0.05

_log = logging.getLogger("keyturn")


class Trust:
    """Threads may share one. Those that need the same thing fetch it once."""

    def __init__(
        self, genesis: Genesis, checkpoint: Checkpoint | None, file: AnchorFile | None
    ) -> None:
        checkpoint, self._earlier = genesis.checkpoints(checkpoint)
        """A second checkpoint, until a node has shown that the first descends from it."""
        self.genesis, self.checkpoint = genesis, checkpoint
        self.recent_handovers: OrderedDict[int, Handover] = OrderedDict()
        self._seen = SeenBlocks(checkpoint)
        self._file = file
        self._stored = self._read_file()
        tied = self._stored is not None and checkpoint in (None, self._stored.checkpoint)
        self.anchor = self._stored if tied else None
        """None at genesis, and with a new checkpoint until a node has shown its committee."""
        self._unshown = checkpoint if tied else None
        """The checkpoint, while only the stored anchor vouches for it and no node has shown it."""
        self._line: dict[int, bytes | None] = {self.committee.number: self.committee.hash}
        """By number, the committees that it descends from. None where a stored one is not."""
        self._proofs: OrderedDict[bytes, Evidence | None] = OrderedDict()
        self.checkpoint_status = CheckpointStatus(checkpoint)
        self._judge_checkpoint()
        forks.register(self)

    def renew(self) -> None:
        self._proving: dict[tuple[str, bytes], Lock] = {}
        self._follower: Node | None = None
        self._lock = Lock()

    @property
    def committee(self) -> Committee:
        return self._committee_of(self.anchor)

    @property
    def block_s(self) -> float:
        terms = self.committee.terms
        return (terms or self.genesis).block_ms / 1000

    @property
    def is_closed(self) -> bool:
        return self.committee.access.closed

    @property
    def height(self) -> int:
        """The highest that is known to be committed."""
        return max(self._seen.height, self._stored.header.height if self._stored else 0)

    def acknowledged_height(self) -> int:
        """That of the newest receipt that any client on this machine has had for its own order."""
        return self._file.acknowledged_height() if self._file else 0

    def acknowledge(self, height: int) -> None:
        if self._file is not None:
            self._file.acknowledge(height)

    @property
    def sent_directory(self) -> Path | None:
        return self._file.sent_directory if self._file else None

    def slot(self, count: int) -> AbstractContextManager[int]:
        return self._file.slot(count) if self._file else nullcontext(secrets.randbelow(count))

    def turn_to_submit(self, name: str) -> AbstractContextManager[None]:
        return self._file.turn_to_submit(name) if self._file else nullcontext()

    @property
    def hint(self) -> str:
        """What to add when no node fits what is remembered."""
        return f" ({self._file.remedy})" if self._file and self._stored else ""

    def prove(self, node: Node, header: Header) -> Evidence | None:
        """Raises unless the header is committed. Returns its evidence, if that is what proved it."""
        self._seen.check_no_fork()
        if not isinstance(evidence := self._proofs.get(header.hash, False), bool):
            return evidence
        key = (node.address.url, header.hash)
        turn = self._proving.setdefault(key, Lock())
        self._wait(node, lambda: turn.acquire(timeout=_WAIT_S))
        try:
            evidence = self._proofs.get(header.hash, False)
            if isinstance(evidence, bool):
                evidence = self._proofs[header.hash] = self._prove(node, header)
        finally:
            self._proving.pop(key, None)
            turn.release()
        while len(self._proofs) > KEPT_PROOFS:
            self._proofs.popitem(last=False)
        return evidence

    def _prove(self, node: Node, header: Header) -> Evidence | None:
        anchor = self._follow(node, header)
        if anchor is not None:
            self._require_below(node, self._earlier, anchor.header)
            self._earlier = None
        if anchor is not None and header.height <= anchor.header.height:
            true = anchor.header
            if header.height < true.height:
                true, _ = fetching.ancestor(node, header.height, true, self.genesis.epoch_blocks)
            require(header == true, f"the block is not the one below the anchor{self.hint}")
            self._seen.add([header])
            return None
        evidence = fetching.unverified_evidence(node, header)
        Schedule(self.genesis, first=self._committee_of(anchor)).check_evidence(evidence)
        self._require_below(node, self._unshown, header)
        self._unshown = None
        self._seen.add([header, *([evidence.via.descendant] if evidence.via else [])])
        return evidence

    def _require_below(self, node: Node, checkpoint: Checkpoint | None, header: Header) -> None:
        if checkpoint is not None:
            block, _ = fetching.ancestor(node, checkpoint.height, header, self.genesis.epoch_blocks)
            require(block.hash == checkpoint.hash, "its history lacks the checkpoint")

    def _follow(self, node: Node, header: Header) -> TrustAnchor | None:
        """Adds handovers until the header is of the newest committee, or before it."""
        if self._is_started() and self._covers(anchor := self.anchor, header):
            return anchor
        with self._as_the_follower(node):
            if self.checkpoint is not None and not self._is_started():
                self._adopt(node, self._start_at(node, self.checkpoint))
                self._save(node)
            while not self._covers(self.anchor, header):
                try:
                    for handover in fetching.unverified_handovers(node, self.committee):
                        self._adopt(node, self._after(self.anchor, handover))
                        self.recent_handovers[handover.committee.number] = handover
                        if len(self.recent_handovers) > KEPT_HANDOVERS:
                            self.recent_handovers.popitem(last=False)
                finally:
                    self._save(node)
                _log.info("verified the handovers up to committee %d", self.committee.number)
            return self.anchor

    def _is_started(self) -> bool:
        return self.checkpoint is None or self.anchor is not None

    def _covers(self, anchor: TrustAnchor | None, header: Header) -> bool:
        is_past = anchor is not None and header.height <= anchor.header.height
        return is_past or header.committee == self._committee_of(anchor).hash

    def _start_at(self, node: Node, checkpoint: Checkpoint) -> TrustAnchor:
        header, committee = fetching.checkpoint_header(node, checkpoint), self.genesis.committee
        if header.next_committee != committee.hash:
            committee = fetching.next_committee(node, header)
        eras = (Era(committee.first_height, committee.suite),)
        anchor = TrustAnchor(self.genesis.hash, header, committee, eras, checkpoint)
        # The keys of an old checkpoint may be broken by now, so only the line of committees that
        # reaches the remembered one counts.
        goal = self._stored.committee if self._stored else None
        if goal is not None and goal.number > committee.number:
            while anchor.committee.number < goal.number:
                for handover in fetching.unverified_handovers(node, anchor.committee):
                    if anchor.committee.number < goal.number:
                        anchor = self._after(anchor, handover)
                        node.note_step("handover", anchor.committee.number)
            require(anchor.committee == goal, f"the handovers miss the anchor{self.hint}")
        return anchor

    def _after(self, anchor: TrustAnchor | None, handover: Handover) -> TrustAnchor:
        """Verifies the handover that follows `anchor`."""
        old, new = self._committee_of(anchor), handover.committee
        Schedule(self.genesis, first=old).add(handover)
        if anchor is None:
            anchor = TrustAnchor(
                self.genesis.hash, handover.header, old, (Era(0, old.suite),), None
            )
        else:
            require(handover.header.height > anchor.header.height, "the handover is too early")
        new_era = () if new.suite == old.suite else (Era(new.first_height, new.suite),)
        return replace(anchor, header=handover.header, committee=new, eras=anchor.eras + new_era)

    def _adopt(self, node: Node, anchor: TrustAnchor) -> None:
        with self._lock:
            if self._follower is not node:
                raise NodeError("timeout", "another node has taken over")
            self._seen.add([anchor.header])
            self._line[anchor.committee.number] = anchor.committee.hash
            self.anchor = anchor
            self._judge_checkpoint()
        node.note_progress()

    def _judge_checkpoint(self) -> None:
        if self.anchor is not None:
            self.checkpoint_status.judge_by(self.anchor.eras, self.anchor.committee)

    def _save(self, node: Node) -> None:
        file, anchor = self._file, self.anchor
        if file is None or anchor is None:
            return

        def descends_from(old: TrustAnchor) -> bool:
            require(old.committee.number in self._line, "another run has just changed it")
            return self._line[old.committee.number] == old.committee.hash

        try:
            # This comes first so that no node is waited for while the file is locked.
            self._trace_back(node, anchor, file.read())
            with self._seen.stopping_at_a_fork():
                file.advance(anchor, descends_from)
        except (OSError, Invalid, NodeError) as error:
            _warn(file, error)

    def _trace_back(self, node: Node, anchor: TrustAnchor, old: TrustAnchor | None) -> None:
        """Finds out whether `anchor` descends from a stored one that is before its start."""
        is_earlier = old is not None and old.committee.number < anchor.committee.number
        if old is not None and is_earlier and old.committee.number not in self._line:
            true = anchor.header
            if old.header.height < true.height:
                true, _ = fetching.ancestor(
                    node, old.header.height, true, self.genesis.epoch_blocks
                )
            self._line[old.committee.number] = old.committee.hash if true == old.header else None

    def _read_file(self) -> TrustAnchor | None:
        if self._file is None:
            return None
        try:
            return self._file.read()
        except OSError as error:
            _warn(self._file, error)
            return None

    def _committee_of(self, anchor: TrustAnchor | None) -> Committee:
        return anchor.committee if anchor else self.genesis.committee

    @contextmanager
    def _as_the_follower(self, node: Node) -> Iterator[None]:
        """One attempt at a time fetches handovers, but one that is out of time can be replaced."""
        self._wait(node, lambda: self._take_over(node))
        try:
            yield
        finally:
            with self._lock:
                if self._follower is node:
                    self._follower = None

    def _take_over(self, node: Node) -> bool:
        with self._lock:
            if self._follower is None or self._follower.is_overdue():
                self._follower = node
                return True
        time.sleep(_WAIT_S)
        return False

    def _wait(self, node: Node, try_once: Callable[[], bool]) -> None:
        """Waits for as long as another attempt is getting through the handovers."""
        seen = self.anchor
        while not try_once():
            if self.anchor is not seen:
                seen = self.anchor
                node.note_progress()
            node.seconds_left()


def _warn(file: AnchorFile, error: Exception) -> None:
    consequence = "the next run will trust older keys"
    warnings.warn(f"cannot keep an anchor in {file.path}, so {consequence}: {error}", stacklevel=2)
