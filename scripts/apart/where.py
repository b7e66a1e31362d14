"""Tables of where the time of some runs went, with a column for each run."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from statistics import mean, median
from typing import Any

from . import report
from .plan import Plan
from .report import quantile
from .results import TIMELINE, Run
from .samples import PERIOD_S

ALL_UP, DOWN, RETURNING = TIMES = ("all are up", "a wave is down", "a wave returns")
# The first seconds of a load or an absence are left out.
SETTLING_S = 4
PHASES = {
    "gathered": "Has the draft and its batches",
    "executed": "Has verified and executed",
    "sent_prepare": "Sends prepare",
    "sent_commit": "Sends commit",
    "decided": "Has the certificate",
    "stored": "Has stored the block",
}
CAUSES = "late batches; verifying and executing; signing and syncing"
LANES = {"own": "Went in the entry node's lane", "peer": "Were passed"}
MISSES = ("0", "1", "more")
REQUEUED = ("expired", "lost", "declined")
WITHHELD = "cores:withheld by the host"

# One run's cell in each row of a table.
Column = dict[str, str]
# One validator's times of a block's steps, in ms after it was due.
Steps = dict[str, float]


@dataclass
class Block:
    """Both are by the validator's place in the list of results."""

    steps: dict[int, Steps] = field(default_factory=dict)
    seconds: list[float] = field(default_factory=list)


def show(runs: dict[str, Run]) -> None:
    tables: dict[str, dict[str, Column]] = defaultdict(dict)
    for name, run in runs.items():
        for title, column in columns(run):
            tables[title][name] = column
    for title, table in tables.items():
        rows = {row: None for column in table.values() for row in column}
        if rows:
            print(f"| {title} | {' | '.join(table)} |\n{'|---' * (len(table) + 1)}|")
            for row in rows:
                print(f"| {row} | {' | '.join(each.get(row, '') for each in table.values())} |")
            print()


def columns(run: Run) -> Iterator[tuple[str, Column]]:
    found = report.figures(run)
    yield "The run", overview(run, found)
    if not run.verdict:
        return
    yield "Waves", waves(found["waves"])
    yield "Rates, a second", rates(found.get("steps", []))
    times, blocks = times_of(run.plan, found["waves"]), blocks_of(run)
    usage = usage_of(run)
    for time in TIMES:
        seconds = {second for second, each in enumerate(times) if each == time}
        within = [block for block in blocks if math.floor(median(block.seconds)) in seconds]
        if within:
            pace = {"Blocks a second": number(len(within) / len(seconds), 2)}
            yield f"While {time}: ms after due; half; 90%; the last", phases(within) | pace
            yield f"While {time}: the machines", cores(usage, seconds) | last(within, usage)
            yield f"While {time}: the payments", payments(usage, seconds)


def number(value: float | None, digits: int = 0) -> str:
    return "endless" if value is None else f"{value:,.{digits}f}"


def numbers(values: Iterable[float | None], digits: int = 0) -> str:
    return "; ".join(number(value, digits) for value in values)


def percent(*shares: float) -> str:
    return "; ".join(f"{share:.0%}" for share in shares)


def overview(run: Run, found: dict[str, Any]) -> Column:
    machines = [json.loads(each["machine.json"]) for each in run.having("node.log")]
    kinds = Counter(f"{each['cores']} x {each['processor']}" for each in machines)
    column = {
        "Program; tuning; seed": f"{' '.join(found['keyturn'])}; {found['tuning']}; {found['seed']}",
        "Validators with results": ", ".join(f"{n} of {kind}" for kind, n in kinds.most_common()),
        "Failures": "; ".join(found["errors"][:3])[:300].replace("|", "/") or "None",
    }
    if "audit" not in found:
        return column | {"The audit": "**No verdict**"}

    def of(*keys: str) -> str:
        return numbers(found[key] for key in keys)

    column |= {
        "The audit": f"{'Passed' if found['audit']['ok'] else '**Failed**'}",
        "Lost; unexpected; wrong balances; bad receipts": of(*report.HEADLINE_CHECKS[1:]),
        "Offered; busy; refused; unanswered": of("offered", "busy", "refused", "unanswered"),
        "The typical wait, ms": of("p50_ms"),
        "**The slowest 1%**": of("p99_ms"),
        "The p99 of the worst ten seconds": of("worst_10s_p99_ms"),
        "The longest gap between commits; the load's own lag": of(
            "max_commit_gap_ms", "max_send_lag_ms"
        ),
        "Each client's p99": numbers(each.get("p99_ms") for each in run.every("load.json")),
        "Suites of votes": ", ".join(found["p99_ms_by_suite"]),
        "Payments that clients sent again": f"{found['resent_share'] or 0:.1%}",
    }
    for name, cost in found["costs"].items():
        column[f"A validator's `{name}`: the median; the most"] = numbers(cost.values(), 2)
    return column


def waves(found: list[dict[str, Any]]) -> Column:
    column = {}
    for place, wave in enumerate(found, 1):
        times, name = wave["until_voting_s"], f"{place}, {wave['kind']}:"
        column[f"{name} validators; went down; how late, s"] = (
            f"{wave['validators']}; {wave['went_down']}; {wave['most_late_s']}"
        )
        column[f"{name} votes again, s: half; 90%; the last"] = numbers(
            (times["median"], times["p90"], times["most"]), 1
        )
        waits = numbers((wave["down_p99_ms"], wave["returning_p99_ms"]))
        column[f"{name} the p99 while down; while it returns"] = (
            f"{waits} ({number(wave['returning_over_down'], 2)} times)"
        )
        column[f"{name} s until waits are normal; the backlog is gone"] = numbers(
            (wave["recovery_s"], wave["backlog_s"]), 1
        )
    return column


def rates(steps: list[dict[str, Any]]) -> Column:
    column = {}
    for place, step in enumerate(steps, 1):
        served = numbers((step["offered_per_s"], step["receipts_per_s"]))
        column[f"{place}: offered; answered; share of the peak"] = (
            f"{served}; {percent(step['share_of_peak'] or 0)}"
        )
        column[f"{place}: the p99; of those answered"] = numbers(
            (step["p99_ms"], step["answered_p99_ms"])
        )
        column[f"{place}: s until waits are normal; the backlog is gone"] = numbers(
            (step["recovery_s"], step["backlog_s"]), 1
        )
    return column


def times_of(plan: Plan, found: list[dict[str, Any]]) -> list[str | None]:
    """Which of TIMES each second of the load is in."""
    times: list[str | None] = [None if it < SETTLING_S else ALL_UP for it in range(plan.seconds)]
    for wave, figures in zip(plan.waves, found, strict=True):
        back = wave.started_s + math.ceil(figures["until_voting_s"]["most"] or plan.seconds)
        for second in range(wave.down_s, min(back, plan.seconds)):
            is_settled = second >= min(wave.down_s + SETTLING_S, wave.started_s - 1)
            times[second] = RETURNING if second >= wave.started_s else DOWN if is_settled else None
    return times


def blocks_of(run: Run) -> list[Block]:
    blocks: dict[str, Block] = defaultdict(Block)
    for validator, folder in enumerate(run.having("node.log")):
        at = json.loads(folder["machine.json"])["at"]
        for logged, height, rest in TIMELINE.findall(folder["node.log"]):
            pairs = (word.split("=") for word in rest.split())
            blocks[height].steps[validator] = {k: float(v) for k, v in pairs if k in PHASES}
            blocks[height].seconds.append(datetime.fromisoformat(logged).timestamp() - at)
    return list(blocks.values())


def phases(blocks: list[Block]) -> Column:
    """Each figure is that of the median block. A validator that was too late sends no vote."""
    column = {}
    for phase, words in PHASES.items():
        each = ([it[phase] for it in block.steps.values() if phase in it] for block in blocks)
        if rows := [row for row in each if row]:
            marks = ([quantile(row, share) for row in rows] for share in (0.5, 0.9, 1))
            column[words] = numbers(map(median, marks))
    return column


def usage_of(run: Run) -> list[dict[int, dict[str, float]]]:
    """For each validator, how fast each counter rose in the period that began at some second."""
    usage = []
    for folder in run.having("node.log"):
        size = {"cores": json.loads(folder["machine.json"])["cores"]}
        own = {}
        for before, after in report.periods(run.plan, folder):
            seconds = after["second"] - before["second"]
            risen = {name: (after[name] - before[name]) / seconds for name in before}
            own[int(before["second"])] = risen | size
        usage.append(own)
    return usage


def cores(usage: list[dict[int, dict[str, float]]], seconds: set[int]) -> Column:
    machines = []
    for own in usage:
        if periods := [own[second] for second in own if second in seconds]:
            names = {name for period in periods for name in period}
            means = {name: mean(period.get(name, 0) for period in periods) for name in names}
            machines.append(defaultdict(float, means))
    if not machines:
        return {}

    def each(name: str) -> list[float]:
        return [machine[name] for machine in machines]

    def shares(name: str) -> list[float]:
        return [machine[name] / machine["cores"] for machine in machines]

    node, busy, withheld = map(shares, ("keyturn_cpu_seconds_total", "cores:busy", WITHHELD))
    syncing = each("keyturn_log_sync_seconds_total")
    column = {
        "Computing, in the node": percent(median(node)),
        "Sending, and all else outside the node": percent(
            median(max(0, all_ - own) for all_, own in zip(busy, node, strict=True))
        ),
        "Withheld by the host: the median; the worst": percent(median(withheld), max(withheld)),
        "**Idle**": percent(median(1 - a - b for a, b in zip(busy, withheld, strict=True))),
        "Share of the time in which the signing record was being synced": percent(median(syncing)),
    }
    counters = {
        "Mbit/s sent to peers": ("keyturn_p2p_sent_bytes_total", 8e-6),
        "Mbit/s received from peers": ("keyturn_p2p_received_bytes_total", 8e-6),
        "Batches pulled a second": ("keyturn_batches_pulled_total", 1),
    }
    for name in sorted({name for it in machines for name in it if name.startswith("cores:thread")}):
        if max(each(name)) >= 0.02:
            counters[f"Percent of a core, {name.removeprefix('cores:')}"] = (name, 100)
    for words, (name, unit) in counters.items():
        marks = (unit * quantile(each(name), share) for share in (0.5, 0.9, 1))
        column[f"{words}: half; 90%; the most"] = numbers(marks)
    return column


def payments(usage: list[dict[int, dict[str, float]]], seconds: set[int]) -> Column:
    """Which lanes carried them, and which blocks they missed, as their entry nodes counted."""
    periods = [period for own in usage for second, period in own.items() if second in seconds]

    def total(name: str) -> float:
        return sum(period.get(f"keyturn_{name}", 0) for period in periods)

    def shares(counts: Iterable[float], whole: float) -> str:
        return "; ".join(f"{count / whole:.1%}" for count in counts)

    by_lane = {
        words: [total(f'entered_payments_total{{lane="{lane}",missed="{it}"}}') for it in MISSES]
        for lane, words in LANES.items()
    }
    if not (paid := sum(map(sum, by_lane.values()))):
        return {}
    column = {
        f"{words}, and missed no block; one; more": shares(counts, paid)
        for words, counts in by_lane.items()
    }
    again = (total(f'requeued_payments_total{{cause="{cause}"}}') for cause in REQUEUED)
    column["Sent again, since a batch expired; a peer lost them; declined them"] = shares(
        again, paid
    )
    overloaded = total("overloaded_blocks_total") / max(1, total("blocks_total"))
    return column | {"Blocks at which a node was in an overload": percent(overloaded)}


def last(blocks: list[Block], usage: list[dict[int, dict[str, float]]]) -> Column:
    """Why the last tenth to prepare were last, and who they were."""
    why: Counter[int] = Counter()
    who: Counter[int] = Counter()
    withheld = []
    for block in blocks:
        gaps = {
            voter: (
                it["gathered"],
                it["executed"] - it["gathered"],
                it["sent_prepare"] - it["executed"],
            )
            for voter, it in block.steps.items()
            if {"gathered", "executed", "sent_prepare"} <= it.keys()
        }
        usual = [median(cause) for cause in zip(*gaps.values(), strict=True)]
        period = int(median(block.seconds)) // PERIOD_S * PERIOD_S
        for _, voter in sorted((sum(gaps[voter]), voter) for voter in gaps)[-len(gaps) // 10 :]:
            lost = [own - others for own, others in zip(gaps[voter], usual, strict=True)]
            why[lost.index(max(lost))] += 1
            who[voter] += 1
            withheld.append(usage[voter].get(period, {}).get(WITHHELD, 0))
    if not (total := who.total()):
        return {}
    frequent = sum(count for _, count in who.most_common(math.ceil(len(usage) / 10)))
    return {
        f"The last tenth to prepare lost most to: {CAUSES}": percent(
            *(why[n] / total for n in range(3))
        ),
        "Cores that those machines' hosts withheld": number(mean(withheld), 2),
        "Share of those places that the most frequent tenth took": percent(frequent / total),
    }
