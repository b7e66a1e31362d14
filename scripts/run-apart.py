#!/usr/bin/env python3
"""The migration run on separate Linux machines. docs/testing.md gives the order of its steps.

It reaches no machine by itself. Whoever has the machines copies the run's directory to each, and
gives every step to all of them. A machine knows its part by its name.
"""

import argparse
import json
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from apart import judge, prepare, report, results, where, whole
from apart.machine import Machine, Places
from apart.plan import Plan, RunError

STEPS = {
    "run": "Take all the steps below together with the other machines, and leave one archive",
    "start": "Start this machine's validator, or open the accounts and start its gateways",
    "play": "Take this machine's part in the load and the waves",
    "judge": "Gather the clients' records at the judge, which audits the run",
    "stop": "End what this machine has started",
}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(dest="step", required=True)
    prepare.add_options(steps.add_parser("prepare", help="Write a run's directory"))
    for name, purpose in STEPS.items():
        add = steps.add_parser(name, help=purpose).add_argument
        add("host", help="this machine, as the lists of hosts name it")
        add("--data", type=Path, default="data", help="a directory for large files")
        add("--results", type=Path, default="results", help="one for logs and figures")
        add("--keyturn", type=Path, help="the build to run, in place of the prepared one")
        add("--tuning", help="the validators' KEYTURN_TUNING, in place of the prepared one")
        if name == "play":
            add("--at", type=int, required=True, help="the load's first Unix second")
        if name == "run":
            add("--name", help="what the report calls it; by default its directory's name")
    add = steps.add_parser("report", help="Sum up the results of all machines").add_argument
    add("results", type=Path, help="a directory with each machine's below it")
    add("--name", nargs="+", default=[], help="the runs to report, if not all")
    add("--where", action="store_true", help="print tables of where the time went, and no JSON")
    return parser.parse_args()


def main() -> None:
    args, script = arguments(), Path(__file__).resolve()
    if args.step == "prepare":
        prepare.write(args, script)
    elif args.step == "report":
        show(results.read_runs(args.results, script.parent, args.name), args.where)
    else:
        take_step(args, script.parent)


def show(runs: dict[str, results.Run], as_tables: bool) -> None:
    if as_tables:
        where.show(runs)
    else:
        figures = {name: report.figures(run) for name, run in runs.items()}
        print(json.dumps(figures if len(runs) > 1 else figures.popitem()[1], indent=1))
    if unjudged := [name for name, run in runs.items() if not run.verdict]:
        raise RunError(f"there is no verdict of {', '.join(unjudged)}")


def take_step(args: argparse.Namespace, run: Path) -> None:
    plan, places = Plan.read(run), Places(args.data, args.results, args.keyturn)
    if args.tuning is not None:
        plan = replace(plan, tuning=args.tuning)
    if args.step == "run":
        if not re.fullmatch(r"[\w.+-]+", name := args.name or run.name):
            raise RunError("give it a --name of letters, digits and .+-_")
        return whole.run(run, plan, args.host, name, places)
    machines = Machine.parts_of(run, plan, args.host, places)
    steps = {"start": whole.start, "judge": judge.take_part, "stop": Machine.stop_all}
    with ThreadPoolExecutor(len(machines)) as pool:
        list(pool.map(steps.get(args.step) or partial(whole.play, at=args.at), machines))


if __name__ == "__main__":
    try:
        main()
    except (RunError, OSError) as error:
        sys.exit(f"error: {error}")
