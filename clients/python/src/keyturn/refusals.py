"""What several nodes' failures amount to."""

from collections import Counter
from collections.abc import Collection

from .errors import NodeError

# How long a node that is down is waited for, if the others have pruned what is wanted.
RESTART_S = 10

# Once a node has had time to catch up, asking it again will not soon change these.
LASTING_CODES = frozenset(
    {
        "malformed",
        "forged",
        "expired",
        "unknown_sender",
        "not_found",
        "conflict",
        "pruned",
        "refused",
        "frozen",
        "not_granted",
        "out_of_turn",
        "needs_version4",
        "needs_version5",
        "after_retired",
        "not_dated",
        "too_old",
        "created_ahead",
        "lasting_limit",
        "suspended",
        "broken_bulk",
        "too_large",
        "unauthorized",
        "not_permitted",
        "wrong_network",
        "bad_answer",
    }
)

# Callers go on after these, so one node's failure must not hide them.
_ABSENT = ("not_found", "pruned")


def refusal(
    failures: Collection[NodeError], nodes: int, waited_s: float, patience_s: float
) -> NodeError | None:
    """What more than half of the nodes refuse for a lasting reason.

    If most of those lack what is wanted, nodes that have had their time to answer do not count. But
    one node never speaks for two that could not answer.
    """
    lasting = [error for error in failures if error.code in LASTING_CODES]
    if not lasting:
        return None
    counts = Counter(error.code for error in lasting)
    common = max(lasting, key=lambda it: (counts[it.code], it.code in _ABSENT, it.code == "pruned"))
    passing = [error.code for error in failures if error.code not in LASTING_CODES]
    if common.code in _ABSENT and counts[common.code] == 1 and len(passing) > 1:
        return None
    if common.code == "pruned" and passing:
        # That some have pruned says nothing of one that is slow, busy or restarting.
        is_down = {*passing} <= {"unreachable", "stalled"} and waited_s > RESTART_S
        return common if is_down else None
    if common.code == "not_found" and waited_s > patience_s:
        nodes -= len(passing)
    return common if 2 * len(lasting) > nodes else None


def awaited_refusal(
    failures: Collection[NodeError], codes: Collection[str], is_late: bool
) -> NodeError | None:
    """One with any of the `codes`, unless it is one node's word and another may soon answer."""
    awaited = [error for error in failures if error.code in codes]
    passing = sum(it.code not in LASTING_CODES and it.code not in codes for it in failures)
    is_lone = len(awaited) == 1 and awaited[0].code != "timeout" and passing > is_late
    return awaited[0] if awaited and not is_lone else None


def pruned_at_last(failures: Collection[NodeError], nodes: int) -> NodeError | None:
    """What to raise at the deadline, if at least half of the nodes have pruned what is wanted."""
    pruned = [error for error in failures if error.code == "pruned"]
    return pruned[0] if 2 * len(pruned) >= nodes else None
