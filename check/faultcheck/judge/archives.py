"""Rules about nodes that keep their history in an object store."""

import math
from itertools import accumulate, pairwise

from keyturn.encoding import from_hex
from keyturn.errors import require

from ..record import Exchange
from .facts import Facts
from .tally import Tally


def votes_without_its_store(facts: Facts, tally: Tally) -> None:
    """A node whose store fails votes on, and says what is wrong"""
    for fault in facts.timeline.of_kind("failed_store", "slow_store"):
        for node in fault.nodes:
            with tally.case(f"node {node} in {fault}"):
                statuses = facts.statuses_during(fault, node)
                heights = {status["height"] for status in statuses if status["voting"]}
                require(len(heights) > 1, "it did not vote on")
                has_told = any(status.get("archive_trouble") for status in statuses)
                require(has_told or fault.kind == "slow_store", "it named no trouble")
    tally.applies = tally.cases > 0


def prunes_only_what_is_stored(facts: Facts, tally: Tally) -> None:
    """A node calls archived, and prunes, only what the store has kept, and deletes nothing there"""
    prunings = 0
    for report in facts.asked("store"):
        with tally.case("the store"):
            deleted = [key for _, what, key in report.answer["changes"] if what == "deleted"]
            require(not deleted, f"a node tried to delete {deleted[:3]}")
        whole_by = _whole_by(facts, report)
        for node in report.args["nodes"]:
            own = [e for e in facts.answered("status") if e.node == node and e.done < report.sent]
            for before, status in pairwise(own):
                had, has = (e.answer["earliest"].get("local_bodies") or 0 for e in (before, status))
                # A node that is not voting may have skipped those bodies by a snapshot.
                has_pruned = has > had and before.answer["voting"] and status.answer["voting"]
                has_pruned = has_pruned and not _cannot_read(facts, status, has - 1)
                prunings += has_pruned
                if height := max(status.answer.get("archived") or 0, has_pruned * (has - 1)):
                    with tally.case(status):
                        is_kept = whole_by[height // facts.genesis.epoch_blocks] < status.done
                        require(is_kept, f"the store lacked some block up to {height}")
    tally.applies = tally.cases > 0
    tally.note = f"{prunings} prunings"


def _cannot_read(facts: Facts, status: Exchange, height: int) -> bool:
    """Whether the driver has failed the node's disk, and the node calls that body a gap."""
    gaps = (it for it in status.answer.get("history_gaps", []) if it["kind"] == "bodies")
    is_gap = any(it["from"] <= height <= it["to"] for it in gaps)
    return is_gap and facts.timeline.overlaps(status, ["failed_disk"])


def _whole_by(facts: Facts, report: Exchange) -> list[float]:
    """For each epoch, when the store had been given the headers and bodies up to its end."""
    size, first = facts.genesis.epoch_blocks, dict[tuple[str, int], float]()
    for time, _, key in report.answer["changes"]:
        name, _, kind = key.rpartition("/")[2].partition(".")
        if kind in ("headers", "bodies"):
            for height in _heights(name, kind, size):
                first.setdefault((kind, height), time)

    def whole_at(epoch: int) -> float:
        heights = range(max(1, epoch * size), (epoch + 1) * size)
        needed = [("headers", heights[-1]), *(("bodies", height) for height in heights)]
        return max(first.get(item, math.inf) for item in needed)

    return list(accumulate(map(whole_at, range(len(facts.headers) // size + 1)), max))


def _heights(name: str, kind: str, epoch_blocks: int) -> range:
    """Those that an object stands for. Release 0.3 names each by its epoch."""
    if name.isdigit():
        return range(int(name) * epoch_blocks, (int(name) + 1) * epoch_blocks)
    start, end, *_ = name.split("-")
    return range(int(start), int(end if kind == "bodies" else start) + 1)


def history_outlasts_the_store(facts: Facts, tally: Tally) -> None:
    """After a store's failures and losses, it and its nodes hold all history and old receipts"""
    for report in facts.asked("store"):
        served = [(audit, audit.answer) for audit in facts.asked("served")]
        for subject, audit in [("the store", report.answer["audit"]), *served]:
            with tally.case(subject):
                require(audit.get("ok") is True, f"the audit failed: {audit}")
                facts.require_on_chain(audit["blocks"], from_hex(audit["head_hash"]))
        with tally.case("the store"):
            is_whole = report.answer["audit"]["blocks"] >= report.args["through"]
            require(is_whole, "it ends early")
        for lookup in facts.asked("transfer", "reference"):
            if lookup.closing:
                with tally.case(lookup):
                    require(lookup.ok, f"it gave no old receipt: {lookup.answer}")
    tally.applies = tally.cases > 0
