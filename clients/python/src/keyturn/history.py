"""Verifies every header from genesis, by one certificate an epoch."""

from collections.abc import Iterable
from dataclasses import dataclass

from .blocks import Certificate, Handover, Header
from .encoding import U32, U64, Hash
from .errors import Invalid, require
from .genesis import Genesis
from .hashing import GrowingTree
from .schedule import Schedule


@dataclass(frozen=True)
class StoredHeader:
    round: U32
    time_ms: U64
    contents: Hash
    state: Hash


@dataclass(frozen=True)
class HeaderRun:
    epoch: U64
    parent: Hash
    earlier_epochs: Hash
    headers: tuple[StoredHeader, ...]
    next_committee: Hash
    certificate: Certificate


def verify_history(
    genesis: Genesis, runs: Iterable[HeaderRun], handovers: Iterable[Handover]
) -> Header:
    """Returns the last header. `handovers` are those of committees 1, 2 and so on.

    The history must include the genesis's checkpoint, if that has one.
    """
    lacking = genesis.checkpoint
    schedule, unused = Schedule(genesis), iter(handovers)
    epochs = GrowingTree()
    head: Header | None = None
    for epoch, run in enumerate(runs):
        if head is not None:
            require(
                head.height + 1 == epoch * genesis.epoch_blocks,
                "a run stops short of its epoch's end",
            )
            if head.next_committee != head.committee:
                handover = next(unused, None)
                if handover is None or handover.header != head:
                    raise Invalid(f"the handover at height {head.height} is missing")
                schedule = schedule.add(handover)
        require(run.epoch == epoch, f"epoch {epoch} is missing")
        parent = genesis.hash if head is None else head.hash
        follows = (run.parent, run.earlier_epochs) == (parent, epochs.root())
        require(follows, f"epoch {epoch} does not follow from those before it")
        committee = schedule.committee(max(epoch * genesis.epoch_blocks, 1))
        headers = rebuild(run, committee.hash, genesis.epoch_blocks)
        head, before = headers[-1], [genesis.hash] if epoch == 0 else []
        schedule.check_commit(head, run.certificate)
        if lacking and any(map(lacking.is_of, headers)):
            lacking = None
        epochs.append(GrowingTree([*before, *(header.hash for header in headers)]).root())
    if head is None:
        raise Invalid("the history is empty")
    require(lacking is None, f"the history lacks the checkpoint {lacking}")
    return head


def rebuild(run: HeaderRun, committee: bytes, epoch_blocks: int) -> list[Header]:
    """The run's headers in full, given the hash of their committee."""
    first = max(run.epoch * epoch_blocks, 1)
    last = first + len(run.headers) - 1
    require(first <= last < (run.epoch + 1) * epoch_blocks, "a run is empty or passes its epoch")
    headers, parent = [], run.parent
    blocks = GrowingTree([parent] if run.epoch == 0 else [])
    for height, stored in enumerate(run.headers, first):
        header = Header(
            height=height,
            parent=parent,
            round=stored.round,
            time_ms=stored.time_ms,
            committee=committee,
            next_committee=run.next_committee if height == last else committee,
            contents=stored.contents,
            state=stored.state,
            earlier_epochs=run.earlier_epochs,
            earlier_blocks=blocks.root(),
        )
        parent = header.hash
        blocks.append(parent)
        headers.append(header)
    return headers
