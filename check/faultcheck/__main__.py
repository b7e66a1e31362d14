"""The command line. See README.md."""

import argparse
import asyncio
import os
import signal
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from random import Random

from keyturn.errors import KeyturnError

from .apart import layout, operators
from .apart.host import Host
from .driver import banks, forger, loopback, machines, network, prehistory, scenario, storms
from .driver.faults import Faults
from .judge.verdicts import judge
from .program import Stuck, attempt, wait
from .record import TIMELINE, Record, now
from .recorder.session import record
from .recorder.tap import Tap

BACKGROUND_RUN_S = 10
DRIVER_NICENESS = -15


async def _run(args: argparse.Namespace) -> list[Stuck]:
    async with network.running(
        args.out / "net",
        args.validators,
        args.machines,
        args.prune,
        args.from_release,
    ) as net:
        with forger.running(net) as rival:
            await storms.false_start(net, Random(args.seed))
            release = args.from_release
            past = await prehistory.live_through(net, rival, release) if release else None

            async def inject(tap: Tap) -> None:
                async with (
                    _background(tap, net.directory, args.background_rate),
                    banks.serving(net, tap, Random(args.seed), args.gateway_rate),
                ):
                    with (args.out / TIMELINE).open("w", encoding="utf-8") as timeline:
                        faults = Faults(net, tap, timeline, Random(args.seed))
                        await scenario.play(faults, rival, args.rounds, args.closed, past)

            return await record(net.directory, [], args.out, args.seed, args.rate, inject)


@asynccontextmanager
async def _background(tap: Tap, directory: Path, rate: int) -> AsyncIterator[None]:
    """Load on other accounts, which fills blocks and brings about snapshots."""
    over = asyncio.Event()
    options = ("--network", directory / "network.json")

    async def load() -> None:
        began, pace = now(), ("--rate", rate, "--seconds", BACKGROUND_RUN_S)
        tap.report(0, "load", {}, began, await attempt("load", *options, *pace))

    async def keep_loading() -> None:
        # The next run does not wait for the last one's answers, so a stall does not lift the load.
        async with asyncio.TaskGroup() as group:
            while rate and not over.is_set():
                group.create_task(load())
                await wait(over, BACKGROUND_RUN_S)

    loading = asyncio.create_task(keep_loading())
    try:
        yield
    finally:
        over.set()
        await loading


async def _record(args: argparse.Namespace) -> list[Stuck]:
    async def meanwhile(tap: Tap) -> None:
        over = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, over.set)
        async with _background(tap, args.network, args.background_rate):
            await wait(over, args.seconds)

    return await record(args.network, args.node, args.out, args.seed, args.rate, meanwhile)


async def _conduct(args: argparse.Namespace) -> list[Stuck]:
    async with operators.running(args.network, args.out / "net", args.start) as part:

        async def play(tap: Tap) -> None:
            over = asyncio.Event()
            if args.hold:
                asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, over.set)
            else:
                over.set()
            async with _background(tap, part.net.directory, args.background_rate):
                with (args.out / TIMELINE).open("a", encoding="utf-8") as timeline:
                    await part.play(tap, timeline, over)

        return await record(part.net.directory, [], args.out, args.seed, args.rate, play)


def _go_first() -> None:
    """The links, the store and the clock of every limit are in this thread. No child inherits this."""
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, 0, DRIVER_NICENESS)


def _judge(directory: Path, timeline: Path | None, partial: bool, timed: bool) -> bool:
    verdicts = judge(Record.load(directory, timeline), timed)
    print(*verdicts, sep="\n")
    return all(not v.violations and (v.cases > 0 or partial or not v.applies) for v in verdicts)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="faultcheck")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a network here, inject faults, record and judge")
    run.add_argument("--validators", type=int, default=4)
    run.add_argument("--machines", action="store_true", help="own disks and networks; needs root")
    run.add_argument("--round-trip-ms", type=int, default=0, help="between regions of --machines")
    run.add_argument("--prune", action="store_true", help="half of the nodes prune")
    run.add_argument("--rounds", type=int, default=1, help="how often each episode is played")
    run.add_argument("--from-release", type=Path, help="an earlier `keyturn`, to upgrade from")
    run.add_argument("--closed", action="store_true", help="close the network first, not last")
    run.add_argument("--gateway-rate", type=float, default=6, help="stories a second; 0 for none")
    watch = commands.add_parser("record", help="record a running network")
    watch.add_argument("--network", type=Path, required=True, help="holds network.json")
    watch.add_argument("--node", action="append", default=[], help="each validator's URL, in order")
    watch.add_argument("--seconds", type=float, required=True, help="SIGTERM ends the load sooner")
    found = commands.add_parser("found", help="write a network for separate machines")
    found.add_argument("--validators", nargs="+", required=True, metavar="HOST")
    found.add_argument("--recorder", required=True, metavar="HOST")
    found.add_argument("--seed", type=int, default=0, help="fixes the plan of faults")
    found.add_argument("--prune", action="store_true", help="half of the nodes prune")
    host = commands.add_parser("host", help="run one of its validators, and that one's faults")
    host.add_argument("--validator", type=int, required=True)
    host.add_argument("--home", type=Path, required=True, help="made unless it exists")
    conduct = commands.add_parser("conduct", help="make its changes, and record it")
    conduct.add_argument("--hold", action="store_true", help="go on after the plan, until SIGUSR1")
    for command in (found, host, conduct):
        command.add_argument("--network", type=Path, required=True, help="what `found` writes")
    for command in (host, conduct):
        command.add_argument("--start", type=float, required=True, help="in seconds since 1970")
    for command in (run, watch, conduct):
        command.add_argument("--out", type=Path, required=True, help="a new directory")
        command.add_argument("--seed", type=int, default=0)
        command.add_argument("--rate", type=float, default=20, help="payment stories a second")
        command.add_argument("--background-rate", type=int, default=0, help="of `keyturn load`")
    verdict = commands.add_parser("judge", help="hold a record against the promises")
    verdict.add_argument("out", type=Path)
    verdict.add_argument("--timeline", type=Path, help=f"default: OUT/{TIMELINE}")
    verdict.add_argument("--partial", action="store_true", help="allow rules with no case")
    for command in (run, verdict):
        command.add_argument("--timed", action="store_true", help="also hold the limits on speed")
    return parser


def main(argv: list[str] | None = None) -> int:
    parser = _parser()
    args = parser.parse_args(argv)
    if "rate" in args and args.rate <= 0:
        parser.error("--rate must be above 0")
    if args.command == "run":
        most = (machines if args.machines else loopback).MAX_VALIDATORS
        if not 4 <= args.validators <= most:
            parser.error(f"--validators must be from 4 to {most} on these hosts")
        if args.gateway_rate < 0:
            parser.error("--gateway-rate must be 0 or more")
        if args.closed and args.machines:
            parser.error("--closed needs loopback, since nodes send no pass in the clear")
        if args.round_trip_ms and not args.machines:
            parser.error("--round-trip-ms needs --machines")
    if args.command == "found" and not 4 <= len(args.validators) <= layout.MAX_VALIDATORS:
        parser.error(f"--validators must name 4 to {layout.MAX_VALIDATORS} hosts")
    try:
        if args.command == "found":
            places = layout.Layout(args.validators, args.recorder, args.seed, args.prune)
            asyncio.run(layout.found(args.network, places))
            return 0
        if args.command == "host":
            asyncio.run(Host(args.network, args.validator, args.home).run(args.start))
            return 0
        if args.command == "judge":
            return 0 if _judge(args.out, args.timeline, args.partial, args.timed) else 1
        if args.command == "run" and args.machines and not machines.is_enclosed():
            # The last host is for a twin.
            words, hosts = sys.argv[1:] if argv is None else argv, args.validators + 1
            return machines.enclose(words, hosts, args.round_trip_ms)
        args.out.mkdir(parents=True)
        if args.command == "run" and args.timed:
            _go_first()
        # The clients' anchors of a test network do not belong in the user's home.
        os.environ["XDG_STATE_HOME"] = str(args.out.resolve() / "state")
        failures = asyncio.run(
            {"run": _run, "record": _record, "conduct": _conduct}[args.command](args)
        )
        held = args.command != "run" or _judge(
            args.out, None, partial=args.rounds == 0, timed=args.timed
        )
    except (Stuck, OSError, ValueError, KeyturnError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    for failure in failures:
        print(f"STUCK: {failure}")
    return 0 if held and not failures else 1


if __name__ == "__main__":
    # So that the nodes are stopped on either signal.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit("interrupted")
