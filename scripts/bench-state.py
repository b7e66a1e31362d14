#!/usr/bin/env python3
"""Measures what a large state costs one real validator, of any build. It needs Linux.

`restart` times starts after a kill. `open` opens lattice accounts beside those of genesis, and
counts what the node writes meanwhile. Each prints one JSON object.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

WORKERS = 8
# Beyond this many accounts, openings need a proposal, and so an epoch that ends soon.
FIRST_MAX_ACCOUNTS = 1 << 24


class Network:
    def __init__(self, directory: Path, args: argparse.Namespace) -> None:
        accounts, port = int(args.accounts), int(args.port)
        self.binary, self.directory, self.accounts, self.port = (
            args.keyturn,
            directory,
            accounts,
            port,
        )
        self.data = directory / "node0/data"
        if not self.data.exists():
            epoch = 7200 if accounts + args.lattice <= FIRST_MAX_ACCOUNTS else 20
            sizes = ("--validators", 1, "--accounts", accounts, "--epoch-blocks", epoch)
            place = ("--dir", directory, "--base-port", port, "--workers", WORKERS)
            init = self.command("localnet", "init", *place, *sizes, "--block-ms", args.block_ms)
            subprocess.run(init, check=True, stdout=subprocess.DEVNULL)

    def command(self, *words: object) -> list[str]:
        return [str(word) for word in (self.binary, *words)]

    def metric(self, name: str) -> float:
        """The sum over its labels, or 0 while the node does not answer."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            text = opener.open(f"http://127.0.0.1:{self.port + 1}/metrics").read().decode()
        except OSError:
            return 0
        starts = (f"keyturn_{name} ", f"keyturn_{name}{{")
        return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(starts))

    def make_room(self, accounts: int) -> None:
        """Any account may open others in a quarter of the limit."""
        change = ("--home", self.data.parent, "--max-accounts", 4 * accounts)
        answer = subprocess.check_output(self.command("--json", "schedule", "propose", *change))
        while self.metric("height") <= json.loads(answer)["activation_height"]:
            time.sleep(0.1)

    @contextmanager
    def voting(self) -> Iterator[Path]:
        """Runs the node from a cold disk, and gives its folder in /proc."""
        for path in filter(Path.is_file, self.data.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with (self.directory / "log").open("a") as log:
            node = subprocess.Popen(self.command("node", "--home", self.data.parent), stderr=log)
        try:
            while not self.metric("voting"):
                if node.poll() is not None:
                    raise SystemExit(f"the node has ended: see {log.name}")
                time.sleep(0.05)
            yield Path(f"/proc/{node.pid}")
        finally:
            node.kill()
            node.wait()


def field(path: Path, name: str) -> int:
    return next(int(it.split()[1]) for it in path.read_text().splitlines() if it.startswith(name))


def cpu_s(thread: Path) -> float:
    user, system = (thread / "stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def written_gb(task: Path) -> float:
    return field(task / "io", "write_bytes") / 1e9


def by_thread(process: Path, figure: str, read: Callable[[Path], float]) -> dict[str, float]:
    """Sums for each pool of live threads that has a hundredth of the whole."""
    sums: defaultdict[str, float] = defaultdict(float)
    for thread in (process / "task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            sums[re.sub(r"[-\d\s]+$", "", (thread / "comm").read_text())] += read(thread)
    return {f"{figure}.{name}": it for name, it in sums.items() if it > sum(sums.values()) / 100}


def restart(network: Network) -> dict[str, float]:
    began = time.monotonic()
    with network.voting() as process:
        return {
            "voting_s": time.monotonic() - began,
            "accounts": network.metric("accounts"),
            "cpu_s": network.metric("cpu_seconds_total"),
            "read_gb": field(process / "io", "read_bytes") / 1e9,
            "peak_gb": field(process / "status", "VmHWM") * 1024 / 1e9,
        } | by_thread(process, "cpu_s", cpu_s)


def open_accounts(network: Network, count: int) -> dict[str, float]:
    before, file = network.accounts, network.directory / "network.json"
    options = ("--suite", "lattice", "--accounts", count, "--rate", 1, "--seconds", 1)
    command = network.command("load", "--network", file, "--timeout", 120, *options)
    environment = os.environ | {"XDG_STATE_HOME": str(network.directory)}
    samples = []
    with network.voting() as process:
        if before + count > FIRST_MAX_ACCOUNTS:
            network.make_room(before + count)
        with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as load:
            while load.poll() is None:
                samples.append((time.monotonic(), network.metric("accounts") - before))
                time.sleep(0.1)
        while list(network.data.glob("*/*.draft")):
            time.sleep(0.1)
        if load.returncode or network.metric("accounts") != before + count:
            raise SystemExit("not every account was opened")
        written, peak = written_gb(process), field(process / "status", "VmHWM") * 1024 / 1e9
        threads = by_thread(process, "written_gb", written_gb)
        threads |= by_thread(process, "opening_cpu_s", cpu_s)

    def rate_after(opened: int) -> float:
        (began, first), *_, (ended, last) = (it for it in samples if opened < it[1] < count)
        return (last - first) / (ended - began)

    blocks = sum(path.stat().st_size for path in (network.data / "bodies").iterdir()) / 1e9
    return restart(network) | {
        "opened_a_second": rate_after(0),
        # The load starts slowly.
        "opened_a_second_in_last_half": rate_after(count // 2),
        "opening_peak_gb": peak,
        "blocks_gb": blocks,
        "written_to_blocks": written / blocks,
        **threads,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["restart", "open"])
    parser.add_argument("accounts", type=int)
    parser.add_argument("--lattice", type=int, help="how many to open; by default one for each")
    parser.add_argument("--keyturn", type=Path, default=Path("target/release/keyturn"))
    parser.add_argument(
        "--keep", action="store_true", help="leave the network for the next restart"
    )
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("--block-ms", type=int, default=500)
    args = parser.parse_args()
    args.lattice = args.lattice or args.accounts
    directory = Path(f".scratch/state-{args.accounts}").absolute()
    network = Network(directory, args)
    try:
        figures = (
            restart(network) if args.what == "restart" else open_accounts(network, args.lattice)
        )
    finally:
        if not args.keep:
            shutil.rmtree(directory)
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
