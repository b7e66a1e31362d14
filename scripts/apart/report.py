"""One JSON object from the results of all machines. A wait of `null` is endless."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import median
from typing import Any

from . import samples
from .plan import Plan, Wave
from .results import ERRORS, Folder, Run, verdict_in
from .samples import Sample

STAGES = ("sending", "network", "certificate")
HEADLINE = ("offered", "settled", "p50_ms", "p99_ms", "worst_10s_p99_ms", "max_commit_gap_ms")
HEADLINE_CHECKS = ("resent", "lost", "unexpected", "wrong_balances", "bad_receipts")
# A validator's counters of bytes, each with the bytes of the blocks that it is divided by.
BYTES = {
    "written": ("written_bytes", "body"),
    "received": ("keyturn_p2p_received_bytes_total", "payment"),
    "received_in_batches": ("keyturn_p2p_received_batch_bytes_total", "payment"),
    "received_in_passes": ("keyturn_p2p_received_pass_bytes_total", "payment"),
}


def headline(folder: Folder) -> str:
    """Its verdict on one line, if it has one."""
    verdict = verdict_in(folder)
    figures = {key: verdict.get(key) for key in HEADLINE + HEADLINE_CHECKS}
    return json.dumps(figures | {"audit": verdict["audit"]["ok"]}) if verdict else ""


def figures(run: Run) -> dict[str, Any]:
    plan, verdict = run.plan, run.verdict
    found = {key: verdict[key] for key in verdict if key not in ("stretches", "spans", "bytes")}
    found |= {"seed": plan.seed, "tuning": plan.tuning}
    found["keyturn"] = sorted({each["keyturn"] for each in run.every("machine.json")})
    found["errors"] = [line for each in run.folders for line in each.get(ERRORS, "").splitlines()]
    found |= {"opening": run.every("open.json"), "usage": run.every("operate.json")}
    spans = {(each["from_s"], each["until_s"]): each for each in verdict.get("spans", [])}
    found["waves"] = [of_wave(run, number, spans) for number in range(len(plan.waves))]
    for number, wave in enumerate(found["waves"], 1):
        if (absent := wave["went_down"] - wave["returned"]) > 0:
            found["errors"].append(f"{absent} of wave {number} did not vote again in time")
    if len(plan.rates) > 1 and verdict:
        steps = [spans[span] for span in plan.step_spans()]
        peak = max(step["receipts_per_s"] for step in steps)
        found["steps"] = [it | {"share_of_peak": ratio(it["receipts_per_s"], peak)} for it in steps]
    for part, log in (("validators", "node.log"), ("clients", "load.log")):
        found[part] = spreads([rates(each.get(samples.FILE, "")) for each in run.having(log)])
    gateways = [each[name] for each in run.folders for name in each if is_of_gateway(name)]
    found["gateways"] = spreads([of_gateway(text) for text in gateways])
    again = sum(last(text).get("keyturn_gateway_resent_payments_total", 0) for text in gateways)
    found["resent_share"] = ratio(verdict.get("resent", 0) + again, verdict.get("offered"))
    found["costs"] = spreads([costs(run, each) for each in run.having("node.log")])
    return found


def of_wave(run: Run, number: int, spans: dict[tuple[int, int], Any]) -> dict[str, Any]:
    wave = run.plan.waves[number]
    returns, lateness = run.every(f"return{number}.json"), run.every(f"down{number}.json")
    times = returns + [math.inf] * (len(wave.validators) - len(returns))
    since = {end: each for (start, end), each in spans.items() if start == wave.started_s}
    ends = sorted(end for end in since if end <= run.plan.pause_after(wave))
    back = next((end for end in ends if end >= wave.started_s + max(times)), max(ends, default=0))
    down, returning = spans.get((wave.down_s, wave.started_s), {}), since.get(back, {})
    after = since.get(run.plan.pause_after(wave), {})
    return {
        "kind": wave.kind,
        "validators": len(wave.validators),
        "went_down": len(lateness),
        "most_late_s": max(lateness, default=None),
        "returned": len(returns),
        "until_voting_s": spread(times) | {"p90": finite(quantile(times, 0.9))},
        "down_p99_ms": down.get("p99_ms"),
        "returning_p99_ms": returning.get("p99_ms"),
        "returning_over_down": ratio(returning.get("p99_ms"), down.get("p99_ms")),
        "recovery_s": after.get("recovery_s"),
        "backlog_s": after.get("backlog_s"),
    }


def periods(plan: Plan, folder: Folder) -> Iterator[tuple[Sample, Sample]]:
    """The samples around each period through which a validator was up, and voted."""
    index = json.loads(folder["machine.json"])["index"]

    def is_away(wave: Wave, start: float, end: float) -> bool:
        return index in wave.validators and wave.down_s <= end and start <= wave.started_s

    for before, after in pairwise(samples.read(folder.get(samples.FILE, ""))):
        starts = {each.get("keyturn_start_time_seconds") for each in (before, after)}
        is_down = any(is_away(wave, before["second"], after["second"]) for wave in plan.waves)
        if len(starts) == 1 and before.get("keyturn_voting") and not is_down:
            yield before, after


def costs(run: Run, folder: Folder) -> dict[str, float]:
    """What one validator spent on the blocks that it stored while it voted."""
    total: dict[str, float] = defaultdict(float)
    for before, after in periods(run.plan, folder):
        first, end = (int(each["keyturn_height"]) for each in (before, after))
        for kind in ("body", "payment"):
            total[kind] += sum(block[kind] for block in run.verdict.get("bytes", [])[first:end])
        for name in before:
            total[name] += after[name] - before[name]
    if not (total["payment"] and (paid := total["keyturn_transfers_total"])):
        return {}
    each_byte = {
        f"{word}_per_{kind}_byte": total[name] / total[kind]
        for word, (name, kind) in BYTES.items()
        if name in total
    }
    return each_byte | {"cpu_us_per_payment": 1e6 * total["keyturn_cpu_seconds_total"] / paid}


def rates(text: str) -> dict[str, float]:
    """The cores and the Mbit/s that one machine used in its median period."""
    seen = defaultdict(list)
    for before, after in pairwise(samples.read(text)):
        for name in before:
            if name.startswith(("cores:", "mbit:")):
                seconds = after["second"] - before["second"]
                seen[name].append((after[name] - before[name]) / seconds)
    return {name: median(each) for name, each in seen.items()}


def is_of_gateway(file: str) -> bool:
    return file.startswith("gateway") and file.endswith(".jsonl")


def last(text: str) -> Sample:
    return [{}, *samples.read(text)][-1]


def of_gateway(text: str) -> dict[str, float]:
    """What one gateway spent, and where its mean payment's time went."""
    named = {name.removeprefix("keyturn_gateway_"): value for name, value in last(text).items()}
    total = defaultdict(float, named)
    paid = max(1, total["payment_seconds_count"])
    seconds = {stage: total[f'stage_seconds_total{{stage="{stage}"}}'] for stage in STAGES}
    seconds["gateway"] = total["payment_seconds_sum"] - sum(seconds.values())
    waits = {f"ms:{stage}": 1000 * time / paid for stage, time in seconds.items()}
    return rates(text) | waits | {"payments a bulk": paid / max(1, total["bulks_total"])}


def spreads(parts: list[dict[str, float]]) -> dict[str, dict[str, float | None]]:
    parts = [each for each in parts if each]
    names = sorted({name for each in parts for name, value in each.items() if value >= 0.01})
    return {name: spread([each.get(name, 0) for each in parts]) for name in names}


def spread(values: list[float]) -> dict[str, float | None]:
    return {"median": finite(median(values)), "most": finite(max(values))}


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[max(0, math.ceil(share * len(values)) - 1)]


def finite(value: float) -> float | None:
    return round(value, 2) if math.isfinite(value) else None


def ratio(part: float | None, whole: float | None) -> float | None:
    return round(part / whole, 3) if part is not None and whole else None
