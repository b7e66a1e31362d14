"""One JSON object from the results of all machines."""

import json
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

from . import samples
from .plan import Plan, RunError

STAGES = ("sending", "network", "certificate")


def show(run: Path, results: Path) -> None:
    plan = Plan.read(run)

    def every(name: str) -> list[Any]:
        return [json.loads(file.read_text()) for file in results.rglob(name)]

    if len(verdicts := every("verdict.json")) != 1:
        raise RunError(f"{results} must hold one verdict.json, and has {len(verdicts)}")
    figures = {key: value for key, value in verdicts[0].items() if key != "stretches"}
    figures |= {"seed": plan.seed, "opening": every("open.json"), "usage": every("operate.json")}
    figures["waves"] = []
    for number, wave in enumerate(plan.waves):
        returns = every(f"return{number}.json")
        counts = {"validators": len(wave.validators), "returned": len(returns)}
        figures["waves"].append({"kind": wave.kind, **counts, "until_voting_s": spread(returns)})
    for part, log in (("validators", "node.log"), ("clients", "load.log")):
        figures[part] = spreads([rates(file.parent / samples.FILE) for file in results.rglob(log)])
    figures["gateways"] = spreads([of_gateway(file) for file in results.rglob("gateway*.jsonl")])
    print(json.dumps(figures, indent=1))


def rates(file: Path) -> dict[str, float]:
    """The cores and the Mbit/s that one machine used in its median period."""
    seen = defaultdict(list)
    for before, after in pairwise(samples.read(file)):
        for name in before:
            if name.startswith(("cores:", "mbit:")):
                seconds = after["second"] - before["second"]
                seen[name].append((after[name] - before[name]) / seconds)
    return {name: median(each) for name, each in seen.items()}


def of_gateway(file: Path) -> dict[str, float]:
    """What one gateway spent, and where its mean payment's time went."""
    *_, last = samples.read(file)
    total = defaultdict(float, {name.removeprefix("keyturn_gateway_"): last[name] for name in last})
    paid = max(1, total["payment_seconds_count"])
    seconds = {stage: total[f'stage_seconds_total{{stage="{stage}"}}'] for stage in STAGES}
    seconds["gateway"] = total["payment_seconds_sum"] - sum(seconds.values())
    waits = {f"ms:{stage}": 1000 * time / paid for stage, time in seconds.items()}
    return rates(file) | waits | {"payments a bulk": paid / max(1, total["bulks_total"])}


def spreads(parts: list[dict[str, float]]) -> dict[str, dict[str, float]]:
    names = sorted({name for each in parts for name, value in each.items() if value >= 0.01})
    return {name: spread([each.get(name, 0) for each in parts]) for name in names}


def spread(values: list[float]) -> dict[str, float]:
    return {"median": round(median(values), 2), "most": round(max(values), 2)} if values else {}
