"""A validator's machine: it starts its node, and takes it down in its waves."""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from . import samples
from .machine import PATIENCE_S, Machine, comes_true, sleep_until
from .plan import CLEAN_STOP, HALT, KILL, POWER_LOSS, RunError, Wave

# A frozen process closes no connection, which is the nearest that a program comes to a power loss.
SIGNALS = {CLEAN_STOP: signal.SIGTERM, KILL: signal.SIGKILL, POWER_LOSS: signal.SIGSTOP}
SIGNALS[HALT] = signal.SIGSTOP
# The kernel takes a while to free a killed node's memory and locks.
EXIT_S = 2


def start(machine: Machine) -> None:
    home = machine.data / "home"
    shutil.copytree(machine.net / f"node{machine.index}", home)
    shutil.copytree(machine.net / "snapshots", home / "data/snapshots")
    machine.call("record", "keyturn", "record", "declare-unused", "--home", "home")
    # A later loss of power would leave the copies empty.
    os.sync()
    start_node(machine)
    if not votes_within(machine, PATIENCE_S):
        raise RunError(f"waited {PATIENCE_S} s for the node to vote")


def start_node(machine: Machine) -> None:
    machine.spawn("node", "keyturn", "node", "--home", "home")


def votes_within(machine: Machine, seconds: float) -> bool:
    def votes() -> object:
        require_running(machine)
        return machine.status(machine.index).get("voting")

    return comes_true(votes, seconds)


def require_running(machine: Machine) -> None:
    if machine.pid("node") is None:
        raise RunError(f"the node has ended by itself: {machine.last_words('node')}")


def play(machine: Machine, at: int) -> None:
    """After a real loss of power it can be called again, and goes on where the clock says."""
    plan = machine.plan
    own = [(n, wave) for n, wave in enumerate(plan.waves) if machine.index in wave.validators]
    ends = [wave.down_s for _, wave in own[1:]] + [plan.seconds + PATIENCE_S]
    with ThreadPoolExecutor() as pool:
        sampling = pool.submit(samples.record, machine, at, "node", plan.api(machine.index))
        for (number, wave), end in zip(own, ends, strict=False):
            if time.time() < at + wave.started_s:
                go_down_and_return(machine, at, (number, wave), end)
        sampling.result()
    require_running(machine)


def go_down_and_return(machine: Machine, at: int, numbered: tuple[int, Wave], end: int) -> None:
    """It waits for the node's vote only until the second `end`, so that its next wave is on time."""
    number, wave = numbered

    def note(what: str, since: int) -> None:
        seconds = round(time.time() - at - since, 2)
        (machine.results / f"{what}{number}.json").write_text(json.dumps(seconds))

    sleep_until(at + wave.down_s)
    machine.signal("node", SIGNALS[wave.kind])
    note("down", wave.down_s)
    if wave.kind == HALT:
        sleep_until(at + wave.started_s)
        machine.signal("node", signal.SIGCONT)
    else:
        sleep_until(at + wave.started_s - EXIT_S)
        machine.kill("node")
        sleep_until(at + wave.started_s)
        start_node(machine)
    if votes_within(machine, at + end - time.time()):
        note("return", wave.started_s)
