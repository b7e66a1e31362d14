"""Fetches the parts of proofs from one node. What is returned has been checked as each says."""

from collections.abc import Iterator
from dataclasses import dataclass

from .blocks import Ancestry, Evidence, Handover, HandoverDiff, Header
from .committee import Committee
from .encoding import U32
from .errors import NodeError, require
from .node import Node, committed, encoded_field
from .proofs import Checkpoint


@dataclass(frozen=True)
class _Diffs:
    newest: U32
    diffs: tuple[HandoverDiff, ...]


@dataclass(frozen=True)
class _Handovers:
    newest: U32
    handovers: tuple[Handover, ...]


@dataclass(frozen=True)
class _NextCommittee:
    header: Header
    committee: Committee


def unverified_header(node: Node, height: int) -> Header:
    header = encoded_field(node.get_committed(f"/v1/blocks/{height}"), "header", Header)
    require(header.height == height, "the header is of another height")
    return header


def unverified_evidence(node: Node, header: Header) -> Evidence:
    path = f"/v1/blocks/{header.height}/evidence"
    given = committed(lambda: node.get_encoded(path, Evidence, "evidence"))
    return Evidence(header, given.via, given.certificate)


def unverified_handovers(node: Node, after: Committee) -> Iterator[Handover]:
    """The next few, and at least one."""
    diffs = node.get_encoded(f"/v1/handovers/diffs?after={after.number}", _Diffs).diffs
    _require_some(len(diffs))
    for diff in diffs:
        handover = diff.apply(after)
        after = handover.committee
        yield handover


def whole_handovers(node: Node, after: int) -> tuple[Handover, ...]:
    """As `unverified_handovers`, for a caller that lacks the committee numbered `after`."""
    handovers = node.get_encoded(f"/v1/handovers?after={after}", _Handovers).handovers
    _require_some(len(handovers))
    return handovers


def checkpoint_header(node: Node, checkpoint: Checkpoint) -> Header:
    header = unverified_header(node, checkpoint.height)
    require(checkpoint.is_of(header), "the node has another block at the checkpoint's height")
    return header


def next_committee(node: Node, header: Header) -> Committee:
    """The valid committee that a trusted header names as the next."""
    path = f"/v1/blocks/{header.height}/next-committee"
    committee = committed(lambda: node.get_encoded(path, _NextCommittee)).committee
    require(committee.hash == header.next_committee, "the committee is not the checkpoint's")
    require(committee.first_height <= header.height + 1, "the committee starts too late")
    committee.check()
    return committee


def ancestor(node: Node, height: int, of: Header, epoch_blocks: int) -> tuple[Header, Ancestry]:
    """The header at `height`, and the hash path that leads from it to the trusted one."""
    answer = node.get_committed(f"/v1/blocks/{height}/ancestry?to={of.height}")
    header = encoded_field(answer, "header", Header)
    ancestry = encoded_field(answer, "ancestry", Ancestry)
    require(header.height == height, "the header is of another height")
    require(ancestry.descendant == of, f"the node has another block at height {of.height}")
    ancestry.check(header, epoch_blocks)
    return header, ancestry


def _require_some(count: int) -> None:
    if count == 0:
        raise NodeError("catching_up", "no handover leads to the header's committee")
