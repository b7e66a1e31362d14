"""A validator's machine: it starts its node, and takes it down in its waves."""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from . import samples
from .machine import Machine, sleep_until
from .plan import CLEAN_STOP, KILL, POWER_LOSS

# A frozen process closes no connection, which is the nearest that a program comes to a power loss.
SIGNALS = {CLEAN_STOP: signal.SIGTERM, KILL: signal.SIGKILL, POWER_LOSS: signal.SIGSTOP}
# The kernel takes a while to free a killed node's memory and locks.
EXIT_S = 2


def start(machine: Machine) -> None:
    home = machine.data / "home"
    shutil.copytree(machine.net / f"node{machine.index}", home)
    shutil.copytree(machine.net / "snapshots", home / "data/snapshots")
    machine.call("record", "keyturn", "record", "declare-unused", "--home", "home")
    # A later loss of power would leave the copies empty.
    os.sync()
    run_until_voting(machine)


def run_until_voting(machine: Machine) -> None:
    machine.spawn("node", "keyturn", "node", "--home", "home")
    machine.await_voting(machine.index)


def play(machine: Machine, at: int) -> None:
    """After a real loss of power it can be called again, and goes on where the clock says."""
    with ThreadPoolExecutor() as pool:
        sampling = pool.submit(samples.record, machine, at, "node", machine.plan.api(machine.index))
        for number, wave in enumerate(machine.plan.waves):
            if machine.index not in wave.validators or time.time() > at + wave.started_s:
                continue
            sleep_until(at + wave.down_s)
            machine.signal("node", SIGNALS[wave.kind])
            sleep_until(at + wave.started_s - EXIT_S)
            machine.kill("node")
            sleep_until(at + wave.started_s)
            run_until_voting(machine)
            seconds = round(time.time() - at - wave.started_s, 2)
            (machine.results / f"return{number}.json").write_text(json.dumps(seconds))
        sampling.result()
