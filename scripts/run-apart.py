#!/usr/bin/env python3
"""The migration run on separate Linux machines. docs/testing.md gives the order of its steps.

It reaches no machine by itself. Whoever has the machines copies the run's directory to each, and
gives every step to all of them. A machine knows its part by its name.
"""

import argparse
import sys
from pathlib import Path

from apart import client, judge, prepare, report, validator
from apart.machine import Machine
from apart.plan import RunError

STEPS = {
    "start": "Start this machine's validator, or open the accounts and start its gateways",
    "play": "Take this machine's part in the load and the waves",
    "judge": "Gather the clients' records at the first client, which judges and audits the run",
    "stop": "End what this machine has started",
}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(dest="step", required=True)
    prepare.add_options(steps.add_parser("prepare", help="Write a run's directory"))
    for name, purpose in STEPS.items():
        step = steps.add_parser(name, help=purpose)
        step.add_argument("host", help="this machine, as the lists of hosts name it")
        step.add_argument("--data", type=Path, required=True, help="a directory for large files")
        step.add_argument("--results", type=Path, required=True, help="one for logs and figures")
        if name == "play":
            step.add_argument("--at", type=int, required=True, help="the load's first Unix second")
    summary = steps.add_parser("report", help="Sum up the results of all machines")
    summary.add_argument("results", type=Path, help="a directory with each machine's below it")
    return parser.parse_args()


def main() -> None:
    args, script = arguments(), Path(__file__).resolve()
    if args.step == "prepare":
        return prepare.write(args, script)
    if args.step == "report":
        return report.show(script.parent, args.results)
    machine = Machine(script.parent, args.host, args.data, args.results)
    part = validator if args.host in machine.plan.validators else client
    match args.step:
        case "start":
            part.start(machine)
        case "play":
            part.play(machine, args.at)
        case "judge" if part is client:
            judge.take_part(machine)
        case "stop":
            machine.stop_all()


if __name__ == "__main__":
    try:
        main()
    except (RunError, OSError) as error:
        sys.exit(f"error: {error}")
