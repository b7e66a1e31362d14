#!/usr/bin/env python3
"""Measures what a large state costs one real validator, of any build. It needs Linux.

`restart` times a start after a kill. `open` opens lattice accounts beside those of genesis, and `pay`
sends payments in bulks. Both count what the node writes meanwhile, and then time a restart. `follow`
times a new follower. With `--keep`, the next run goes on with the same network. Each prints one JSON
object.
"""

import argparse
import itertools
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
# Of generated accounts, so many can pay.
FUNDED = 1_000_000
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
            proposes = args.what == "pay" or accounts + args.lattice > FIRST_MAX_ACCOUNTS
            epoch = 20 if proposes else 7200
            funded = accounts if args.generated is None else min(accounts, FUNDED)
            sizes = ("--validators", 1, "--accounts", funded, "--epoch-blocks", epoch)
            place = ("--dir", directory, "--base-port", port, "--workers", WORKERS)
            rules = ("--block-ms", args.block_ms)
            init = self.command("localnet", "init", *place, *sizes, *rules, *args.init.split())
            subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
            if args.keys_in:
                args.keys_in.mkdir()
                (self.data / "account-keys").symlink_to(args.keys_in.absolute())
            if args.generated is not None:
                counts = ("--accounts", accounts, "--lattice", args.generated)
                lab = self.binary.with_name("keyturn-lab")
                inflate = map(str, (lab, "bench", "inflate", "--dir", directory, *counts))
                subprocess.run(list(inflate), check=True, stdout=subprocess.DEVNULL)

    def command(self, *words: object) -> list[str]:
        return [str(word) for word in (self.binary, *words)]

    def load(self, *options: object) -> subprocess.Popen[bytes]:
        file = self.directory / "network.json"
        command = self.command("--json", "load", "--network", file, "--timeout", 120, *options)
        environment = os.environ | {"XDG_STATE_HOME": str(self.directory)}
        return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)

    def metric(self, name: str, node: int = 0) -> float:
        """The sum over its labels, or 0 while the node does not answer."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = f"http://127.0.0.1:{self.port + 2 * node + 1}/metrics"
        try:
            text = opener.open(url).read().decode()
        except OSError:
            return 0
        starts = (f"keyturn_{name} ", f"keyturn_{name}{{")
        return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(starts))

    def start_steps(self) -> dict[str, float]:
        """What the last start has logged of its time. Release 0.4.1 logs nothing."""
        log = (self.directory / "log").read_text().rpartition(" starting ")[2]
        return {f"{step}_s": int(ms) / 1000 for step, ms in re.findall(r"(\w+)_ms=(\d+)", log)}

    def propose(self, *change: object) -> None:
        """Changes a parameter, unless an earlier run has."""
        done = self.directory / "".join(map(str, change))
        if done.exists():
            return
        propose = ("--json", "schedule", "propose", "--home", self.data.parent)
        answer = subprocess.check_output(self.command(*propose, *change))
        while self.metric("height") <= json.loads(answer)["activation_height"]:
            time.sleep(0.1)
        done.touch()

    @contextmanager
    def voting(self) -> Iterator[Path]:
        """Runs the node from a cold disk, and gives its folder in /proc."""
        for path in filter(Path.is_file, self.data.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with self.running(self.data.parent) as process:
            while not self.metric("voting"):
                if not (process / "exe").exists():
                    raise SystemExit(f"the node has ended: see {self.directory}/log")
                time.sleep(0.05)
            yield process

    @contextmanager
    def running(self, home: Path) -> Iterator[Path]:
        with (self.directory / "log").open("a") as log:
            node = subprocess.Popen(self.command("node", "--home", home), stderr=log)
        try:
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


def peak_gb(process: Path) -> float:
    return field(process / "status", "VmHWM") * 1024 / 1e9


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
            "peak_gb": peak_gb(process),
            **network.start_steps(),
        } | by_thread(process, "cpu_s", cpu_s)


def open_accounts(network: Network, count: int) -> dict[str, float]:
    options = ("--suite", "lattice", "--accounts", count, "--rate", 1, "--seconds", 1)
    samples = []
    with network.voting() as process:
        before = int(network.metric("accounts"))
        if before + count > FIRST_MAX_ACCOUNTS:
            # Any account may open others in a quarter of the limit.
            network.propose("--max-accounts", 4 * (before + count))
        with network.load(*options) as load:
            while load.poll() is None:
                samples.append((time.monotonic(), network.metric("accounts") - before))
                time.sleep(0.1)
        while list(network.data.glob("*/*.draft")):
            time.sleep(0.1)
        if load.returncode or network.metric("accounts") != before + count:
            raise SystemExit("not every account was opened")
        written, peak = written_gb(process), peak_gb(process)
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


def pay(network: Network, rate: int, seconds: int) -> dict[str, float]:
    options = ("--rate", rate, "--seconds", seconds, "--bulk", 256)
    samples = []
    with network.voting() as process:
        network.propose("--lasting-per-second", 500_000)
        with network.load(*options) as load:
            while load.poll() is None:
                samples.append((time.monotonic(), network.metric("height")))
                time.sleep(0.05)
            report = load.communicate()[0]
        if load.returncode:
            raise SystemExit(f"not every payment was made: {report.decode()}")
        a_payment = 1e9 / (rate * seconds)
        written = by_thread(process, "written_a_payment", lambda it: written_gb(it) * a_payment)
        peak = peak_gb(process)
    commits = [next(same)[0] for _, same in itertools.groupby(samples, lambda it: it[1])]
    return restart(network) | {
        "longest_block_s": max(after - before for before, after in itertools.pairwise(commits)),
        "paying_peak_gb": peak,
        **written,
    }


def follow(network: Network) -> dict[str, float]:
    home, port = network.directory / "follower", network.port
    addresses = ("--p2p", f"127.0.0.1:{port + 2}", "--api", f"127.0.0.1:{port + 3}")
    source = ("--genesis", network.directory / "genesis.json", "--peers", f"127.0.0.1:{port}")
    init = network.command("init", "--home", home, *source, *addresses)
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
    try:
        with network.voting():
            began = time.monotonic()
            with network.running(home) as process:
                while network.metric("height", node=1) < network.metric("height") - 1:
                    if not (process / "exe").exists():
                        raise SystemExit(f"the follower has ended: see {network.directory}/log")
                    time.sleep(0.05)
                return {
                    "following_s": time.monotonic() - began,
                    "cpu_s": cpu_s(process),
                    "written_gb": written_gb(process),
                    "peak_gb": peak_gb(process),
                } | by_thread(process, "cpu_s", cpu_s)
    finally:
        shutil.rmtree(home)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["restart", "open", "pay", "follow"])
    parser.add_argument("accounts", type=int)
    parser.add_argument("--lattice", type=int, help="how many to open; by default one for each")
    parser.add_argument(
        "--generated",
        type=int,
        metavar="LATTICE",
        help="write the accounts of genesis straight to the disk, so many of them with lattice keys",
    )
    parser.add_argument("--keys-in", type=Path, help="a new folder for the files of keys")
    parser.add_argument("--keyturn", type=Path, default=Path("target/release/keyturn"))
    parser.add_argument(
        "--keep", action="store_true", help="leave the network for the next restart"
    )
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("--block-ms", type=int, default=500)
    parser.add_argument("--init", default="", help="more options for `localnet init`")
    parser.add_argument("--rate", type=int, default=100_000, help="payments a second")
    parser.add_argument(
        "--seconds", type=int, default=660, help="by default, until the window is full"
    )
    parser.add_argument("--dir", type=Path, help="for the network; by default in .scratch")
    args = parser.parse_args()
    args.lattice = args.lattice or args.accounts * (args.what == "open")
    directory = (args.dir or Path(f".scratch/state-{args.accounts}")).absolute()
    network = Network(directory, args)
    try:
        figures = {
            "restart": lambda: restart(network),
            "open": lambda: open_accounts(network, args.lattice),
            "follow": lambda: follow(network),
            "pay": lambda: pay(network, args.rate, args.seconds),
        }[args.what]()
    finally:
        if not args.keep:
            shutil.rmtree((network.data / "account-keys").resolve())
            shutil.rmtree(directory)
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
