"""What a whole machine spends during a run, which a node's own metrics do not show."""

import json
import os
import re
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from .machine import Machine, sleep_until

FILE = "samples.jsonl"
PERIOD_S = 2
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
# Series of which there are many.
BULKY = re.compile(r'_bucket\{|[{,](account|validator)="')

Sample = dict[str, float]


def record(machine: Machine, at: int, process: str, api: str | None) -> None:
    """Follows the machine, and its main process."""

    def take() -> Sample:
        disk = {"disk_bytes": shutil.disk_usage(machine.data).used}
        pid = machine.pid(process)
        return disk | of_kernel() | of_threads(pid) | of_writes(pid) | of_server(machine, api)

    (machine.results / "machine.json").write_text(json.dumps(description(machine, at)))
    write(machine, at, FILE, take)


def record_gateway(machine: Machine, at: int, number: int) -> None:
    name, api = f"gateway{number}", f"http://{machine.plan.gateway_address(number)}"
    write(
        machine,
        at,
        f"{name}.jsonl",
        lambda: of_process(machine.pid(name)) | of_server(machine, api),
    )


def write(machine: Machine, at: int, name: str, take: Callable[[], Sample]) -> None:
    """Writes a line a period until the load ends. Each has the values that have changed."""
    last: Sample = {}
    with (machine.results / name).open("a", buffering=1) as file:
        for second in range(0, machine.plan.seconds + 1, PERIOD_S):
            if time.time() > at + second + PERIOD_S / 2:
                continue
            sleep_until(at + second)
            now = {"second": second} | take()
            print(json.dumps(dict(sorted(now.items() - last.items()))), file=file)
            last = now


def description(machine: Machine, at: int) -> dict[str, object]:
    processors = Path("/proc/cpuinfo").read_text()
    model = "".join(re.findall(r"model name\s*: (.*)", processors)[:1])
    return {
        "index": machine.index,
        "at": at,
        "cores": os.cpu_count(),
        "processor": model + " with IFMA" * ("avx512ifma" in processors),
        "keyturn": str(machine.keyturn),
    }


def read(text: str) -> Iterator[Sample]:
    sample: Sample = {}
    # A machine that was stopped may have left half a line.
    for line in text.split("\n")[:-1]:
        yield (sample := sample | json.loads(line))


def of_kernel() -> Sample:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, _idle, waiting, interrupts, soft_interrupts, stolen = ticks
    busy = user + nice + system + interrupts + soft_interrupts
    spent = {"busy": busy, "waiting for disk": waiting, "withheld by the host": stolen}
    sample = {f"cores:{name}": round(count * TICK_S, 2) for name, count in spent.items()}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        link, *counts = line.replace(":", " ").split()
        sample[f"mbit:{link} in"] = int(counts[0]) // 125_000
        sample[f"mbit:{link} out"] = int(counts[8]) // 125_000
    return sample


def of_threads(pid: int | None) -> Sample:
    ticks: dict[str, int] = defaultdict(int)
    with suppress(OSError):
        for file in Path(f"/proc/{pid}/task").glob("*/stat"):
            name, count = name_and_ticks(file)
            ticks[name.rstrip("-0123456789")] += count
    return {f"cores:thread {name}": round(count * TICK_S, 2) for name, count in ticks.items()}


def of_writes(pid: int | None) -> Sample:
    with suppress(OSError):
        counts = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
        return {"written_bytes": int(counts["write_bytes"]) - int(counts["cancelled_write_bytes"])}
    return {}


def of_process(pid: int | None) -> Sample:
    """It counts threads that have ended too."""
    with suppress(OSError):
        return {"cores:process": round(name_and_ticks(Path(f"/proc/{pid}/stat"))[1] * TICK_S, 2)}
    return {}


def name_and_ticks(stat: Path) -> tuple[str, int]:
    name, _, rest = stat.read_text().partition("(")[2].rpartition(")")
    return name, sum(map(int, rest.split()[11:13]))


def of_server(machine: Machine, api: str | None) -> Sample:
    lines = ((api and machine.metrics(api)) or "").splitlines()
    series = (line.rpartition(" ") for line in lines if line.startswith("keyturn_"))
    return {name: round(float(value), 4) for name, _, value in series if not BULKY.search(name)}
