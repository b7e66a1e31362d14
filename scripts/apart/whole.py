"""The step `run`, which takes one machine through all the others."""

import multiprocessing
import shutil
import signal
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from multiprocessing.connection import wait
from pathlib import Path

from . import client, conductor, judge, report, results, validator
from .conductor import Link
from .machine import PATIENCE_S, Machine, Places, Role, sleep_until
from .plan import Plan, RunError

# Each stage is a process of its own, so that it can be ended whatever it waits for.
PROCESSES = multiprocessing.get_context("fork")


def start(machine: Machine) -> None:
    if machine.role is not Role.JUDGE:
        (validator if machine.role is Role.VALIDATOR else client).start(machine)


def play(machine: Machine, at: int) -> None:
    if machine.role is not Role.JUDGE:
        (validator if machine.role is Role.VALIDATOR else client).play(machine, at)


def play_and_judge(at: int, machine: Machine) -> None:
    # A run in which a node has crashed, or an activation was not reached, is still worth judging.
    with suppress(SystemExit):
        noting_failure(partial(play, at=at), machine)
    sleep_until(at)
    judge.take_part(machine)


def noting_failure(work: Callable[[Machine], None], machine: Machine) -> None:
    try:
        work(machine)
    except (RunError, OSError) as error:
        with (machine.results / results.ERRORS).open("a") as file:
            print(" ".join(str(error).split()), file=file)
        sys.exit(1)


def run(directory: Path, plan: Plan, host: str, name: str, places: Places) -> None:
    """Leaves one archive in `places.results`, and nothing in `places.data`."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("error: it was told to stop"))
    own = places.data / f"{name}@{host}"
    if own.exists():
        raise RunError(f"{own} is left from an earlier run: end its programs, and delete it")
    inner = replace(places, data=own / "data", results=own / "results")
    machines = Machine.parts_of(directory, plan, host, inner)
    leading = PROCESSES.Process(target=conductor.conduct, args=(plan, name), daemon=True)
    if host == plan.judge:
        plan.write(inner.results)
        leading.start()
    try:
        follow(conductor.join(plan, name, host), machines)
    finally:
        for machine in machines:
            machine.stop_all()
        if host == plan.judge:
            # Those that it has not told yet would take its end for a failure.
            leading.join(5)
        folders = results.read_folders(inner.results)
        results.write_archive(folders, places.results, name, host)
        shutil.rmtree(own)
        for folder in folders.values():
            for line in (report.headline(folder), folder.get(results.ERRORS, "").strip()):
                if line:
                    print(f"{name}: {line}")
    if any(results.ERRORS in folder for folder in folders.values()):
        raise RunError("a part of the run has failed")


def follow(link: Link, machines: list[Machine]) -> None:
    plan = machines[0].plan

    def hear(wanted: str) -> str:
        word, rest = link.hear()
        if word != wanted or (word == "end" and rest):
            raise RunError(rest or f"{plan.judge} is gone")
        return rest

    hear("start")
    take_stage(link, machines, start, "ready")
    at = int(hear("at"))
    take_stage(link, machines, partial(play_and_judge, at), "done")
    if plan.judge == machines[0].host:
        print(f"The judge ended {time.time() - at - plan.seconds:.0f} s after the load.")
    hear("end")


def take_stage(
    link: Link, machines: list[Machine], work: Callable[[Machine], None], word: str
) -> None:
    """Does `work` and says how it went, unless the conductor speaks first."""
    plan = machines[0].plan
    stages = [PROCESSES.Process(target=noting_failure, args=(work, each)) for each in machines]
    deadline = time.monotonic() + plan.lead + plan.seconds + plan.drain + 3 * PATIENCE_S
    try:
        for stage in stages:
            stage.start()
        for stage, machine in zip(stages, machines, strict=True):
            if stage.sentinel not in wait(
                [link.connection, stage.sentinel], deadline - time.monotonic()
            ):
                return
            stage.join()
            if stage.exitcode != 0:
                noted = results.read_folders(machine.results).get("", {}).get(results.ERRORS, "")
                return link.say(f"failed {noted or 'its script has crashed'}")
        link.say(word)
    finally:
        for stage in stages:
            stage.kill()
            stage.join()
