"""A test network's homes and processes, with room for one twin."""

import asyncio
import filecmp
import json
import os
import shutil
import signal
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from http.client import HTTPException
from pathlib import Path
from random import Random
from typing import Any
from urllib.request import ProxyHandler, build_opener

from ..program import Stuck, binary, keyturn, say, tool, until
from ..record import COMMIT_LIMIT_S
from . import files, loopback, store
from .hosts import Hosts
from .machines import Machines
from .relays import HOST, Relays

BLOCK_MS = 200
EPOCH_BLOCKS = 10
# Inside the window no body is pruned and no repeat is late, and the default one is longer than a run.
WINDOW_BLOCKS = 300
DIRECTORY = "agents.csv"
# The numbers of the spare ports. Those below are the forger's.
GATEWAY_PORTS = range(100, 104)
GATEWAY_RELAY_PORTS = range(104, 120)
FIRST_DOOR_PORT = 120


async def init(
    directory: Path,
    count: int,
    prune: bool,
    p2p: Callable[[int], str],
    api: Callable[[int], str],
    program: Path | None = None,
) -> None:
    """Writes a network that lists those addresses for it. An earlier `program` starts on version 4."""
    shape = ["--validators", count, "--accounts", 1000, "--base-port", 7600]
    pace = ["--block-ms", BLOCK_MS, "--epoch-blocks", EPOCH_BLOCKS]
    rules = ["--window-blocks", WINDOW_BLOCKS, "--protocol-version", 4 if program else 6]
    await tool(program or binary(), "localnet", "init", "--dir", directory, *shape, *pace, *rules)
    (directory / "logs").mkdir(exist_ok=True)
    listing = json.loads((directory / "network.json").read_text())
    for node, validator in enumerate(listing["validators"]):
        validator |= {"api": f"http://{api(node)}", "p2p": p2p(node)}
    (directory / "network.json").write_text(json.dumps(listing))


def config(validator: int, p2p: str, api: str, peers: list[str], discover: bool) -> str:
    return (
        f'validator = {validator}\np2p = "{p2p}"\napi = "{api}"\npeers = {json.dumps(peers)}\n'
        f"workers = 1\ndiscover = {json.dumps(discover)}\n"
    )


def archivers(nodes: Sequence[int]) -> list[int]:
    return [node for node in nodes if node % 4 == 2]


def history(
    validator: int, prune: bool, peers: list[str], keeper_api: str, is_old: bool = False
) -> str:
    """The end of its `config.toml`. Of each four nodes, the third has an archive, and the fourth
    has the first two of `peers` as its keepers."""
    lines = ["[retention]"]
    if archivers([validator]):
        copies = [f'mend_from = ["http://{keeper_api}"]'] if prune else []
        lines = [f'archive = "{store.ARCHIVE}"', *copies, *lines]
    if prune and validator % 4 == 3 and peers:
        lines.insert(0, f"keepers = {json.dumps(peers[:2])}")
    if prune and validator % 4 >= 2:
        lines.append(f"body_blocks = {EPOCH_BLOCKS}")
    if prune and archivers([validator]):
        # Earlier releases know only the first of these.
        lines.append(f"{'discard_last_copy' if is_old else 'archive_is_replicated'} = true")
    if not prune or validator % 4 != 3:
        lines.append("keep_certificates = true")
    return "".join(f"{line}\n" for line in lines)


class Network:
    def __init__(
        self, directory: Path, homes: list[Path], hosts: Hosts, objects: store.Store, prune: bool
    ) -> None:
        self.directory = directory
        self.hosts = hosts
        *self.nodes, self.twin = range(len(homes))
        self.store = objects
        self.archivers = archivers(self.nodes)
        self.environment = store.environment(hosts.store())
        self.options = ("--network", directory / "network.json")
        self.outdated: dict[int, Path] = {}
        """The program of each node that runs an earlier release."""
        self.has_register = False
        self._copied = defaultdict[tuple[str, int], list[str]](list)
        self._doors = Relays({})
        self._homes = homes
        self._prune = prune
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def home(self, node: int) -> Path:
        return self._homes[node]

    def home_options(self, nodes: list[int]) -> list[object]:
        return [word for node in nodes for word in ("--home", self.home(node))]

    def spare_port(self, number: int) -> int:
        return int(self.hosts.spare(number).rpartition(":")[2])

    def _door(self, node: int) -> str:
        """Where the command line reaches a closed network's node, since it sends passes only to loopback."""
        is_near = self.hosts.api(node).startswith(HOST)
        door = f"{HOST}:{self.spare_port(FIRST_DOOR_PORT + node)}"
        return f"http://{self.hosts.api(node) if is_near else door}"

    async def open_doors(self) -> list[str]:
        """Lists them in `network.json`, and returns their URLs."""
        far = (node for node in self.nodes if not self.hosts.api(node).startswith(HOST))
        self._doors = Relays(
            {(-1, n): (self.spare_port(FIRST_DOOR_PORT + n), self.hosts.api(n)) for n in far}
        )
        await self._doors.start()
        file, urls = self.directory / "network.json", [*map(self._door, self.nodes)]
        listing = json.loads(file.read_text())
        for validator, url in zip(listing["validators"], urls, strict=True):
            validator["api"] = url
        (new := file.with_suffix(".new")).write_text(json.dumps(listing))
        new.replace(file)
        return urls

    async def close_doors(self) -> None:
        await self._doors.close()

    async def found(self, release: Path | None) -> None:
        addresses = self.hosts.p2p, self.hosts.api
        await init(self.directory, len(self.nodes), self._prune, *addresses, release)
        self.outdated = dict.fromkeys(self.nodes, release) if release else {}
        for node in self.nodes:
            first = self.home(node).rename(self.directory / "first")
            await self.install(node, first, first / "data")
            await keyturn("record", "declare-unused", "--home", self.home(node), release=release)
            shutil.rmtree(first)

    def start(self, nodes: list[int]) -> None:
        for node in nodes:
            command = [
                *self.hosts.launcher(node),
                f"{self.outdated.get(node, binary())}",
                "node",
                f"--home={self.home(node)}",
            ]
            with self._log(node).open("a") as log:
                self._processes[node] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=self.environment
                )

    def signal(self, nodes: list[int], number: int) -> None:
        for node in nodes:
            self._processes[node].send_signal(number)

    def status(self, node: int) -> dict[str, Any]:
        """Unrecorded, for a standby and for the time before the recording. Empty with no answer."""
        url = f"http://{self.hosts.api(node)}/v1/status"
        with (
            suppress(OSError, HTTPException),
            build_opener(ProxyHandler({})).open(url, timeout=1) as answer,
        ):
            return dict(json.load(answer))
        return {}

    def exit_status(self, node: int) -> int | None:
        return self._processes[node].poll()

    def last_words(self, node: int) -> str:
        return self._log(node).read_text().splitlines()[-1]

    async def freeze(self, nodes: list[int]) -> None:
        def stopped(node: int) -> bool:
            flags = os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT
            gone = self.exit_status(node) is not None
            return gone or bool(os.waitid(os.P_PID, self._processes[node].pid, flags))

        self.signal(nodes, signal.SIGSTOP)
        await until(lambda: all(map(stopped, nodes)), COMMIT_LIMIT_S, f"nodes {nodes} to freeze")

    async def kill(self, nodes: list[int]) -> None:
        self.signal(nodes, signal.SIGKILL)
        await until(
            lambda: None not in map(self.exit_status, nodes), COMMIT_LIMIT_S, f"{nodes} to die"
        )

    async def power_off(self, nodes: list[int]) -> None:
        """The signal makes it one instant for all. A write that is under way is not waited for."""
        self.signal(nodes, signal.SIGSTOP)
        await self.hosts.power_off(nodes)
        await self.kill(nodes)

    def close(self) -> None:
        for node in self._processes.keys() - {self.twin}:
            if (status := self.exit_status(node)) is not None:
                say(f"node {node} had exited with status {status}")
        self.signal(list(self._processes), signal.SIGKILL)
        for process in self._processes.values():
            process.wait()
        shutil.rmtree(self.directory / "backups", ignore_errors=True)

    async def copy_disk(self, node: int, to: Path) -> None:
        """The node must be paused or down. Equal files share their room, so write to no copy."""

        def copy(source: str, target: str) -> None:
            alike = self._copied[Path(source).name, Path(source).stat().st_size]
            if same := next((it for it in alike if filecmp.cmp(source, it, shallow=False)), None):
                Path(target).hardlink_to(same)
            else:
                alike.append(shutil.copy2(source, target))

        await asyncio.to_thread(shutil.copytree, self.home(node) / "data", to, copy_function=copy)

    async def install(
        self, node: int, source: Path, data: Path | None, validator: int | None = None
    ) -> None:
        """Makes a new home with the keys and genesis of `source`, which may be the old home."""
        home = self.home(node)
        with tempfile.TemporaryDirectory(dir=self.directory) as carried:
            if (source / "signer.json").exists():
                shutil.copy(source / "signer.json", carried)
            else:
                shutil.copytree(source / "keys", Path(carried, "keys"))
            shutil.copy(source / "genesis.json", carried)
            await self.hosts.new_disk(node)
            shutil.copytree(carried, home, dirs_exist_ok=True)
        if data:
            await asyncio.to_thread(shutil.copytree, data, home / "data")
        self._configure(node, node if validator is None else validator)
        await self.hosts.flush(node)

    async def wipe(self, node: int) -> None:
        """Unlike a new home, this keeps the node's anchor."""
        await asyncio.to_thread(shutil.rmtree, self.home(node) / "data")
        await self.hosts.flush(node)

    async def put_on(self, node: int, release: Path | None) -> None:
        """The node must be down, and starts on that earlier release, or else on this one."""
        if release:
            self.outdated[node] = release
        else:
            del self.outdated[node]
        self._configure(node, node)
        await self.hosts.flush(node)

    def introduce(self, nodes: list[int], strangers: list[str]) -> None:
        for node in nodes:
            self._configure(node, node, strangers)

    async def damage(self, node: int, random: Random) -> None:
        await self._harm(node, files.damage, random)

    async def tear(self, node: int, random: Random) -> None:
        await self._harm(node, files.tear, random)

    async def damage_the_past(self, node: int, random: Random) -> None:
        await self._harm(node, files.damage_an_old_body, random)
        await self._harm(node, files.damage_an_old_seal, random)

    async def _harm(self, node: int, how: Callable[[Path, Random], None], random: Random) -> None:
        # How much it draws depends on the files, which must not change later faults.
        how(self.home(node) / "data", Random(random.random()))
        await self.hosts.flush(node)

    def prunes(self, validator: int) -> bool:
        return self._prune and validator % 4 >= 2

    @asynccontextmanager
    async def running_twin(self, validator: int, disk: Path | None) -> AsyncIterator[None]:
        await self.install(self.twin, self.home(validator), disk, validator)
        self.start([self.twin])
        try:
            yield
            if (status := self.exit_status(self.twin)) is not None:
                raise Stuck(f"the twin exited with status {status}")
        finally:
            await self.kill([self.twin])

    def _log(self, node: int) -> Path:
        return self.directory / f"logs/{self.home(node).name}.log"

    def _configure(self, node: int, validator: int, strangers: Sequence[str] = ()) -> None:
        peers = [self.hosts.peer(node, other) for other in self.nodes if other != validator]
        own = self.hosts.p2p(node), self.hosts.api(node)
        # Announced addresses would lead around the relays.
        discover = self.hosts.peer(0, 1) == self.hosts.p2p(1)
        text = config(validator, *own, [*peers, *strangers], discover)
        if node not in self.outdated:
            relays = (f"http://{HOST}:{self.spare_port(it)}" for it in GATEWAY_RELAY_PORTS)
            text += f"api_urls = {json.dumps([self._door(node), *relays])}\n"
        text += history(validator, self._prune, peers, self.hosts.api(0), bool(self.outdated))
        (self.home(node) / "config.toml").write_text(text)


@asynccontextmanager
async def running(
    directory: Path, count: int, machines: bool, prune: bool, release: Path | None
) -> AsyncIterator[Network]:
    homes = [*(directory / f"node{node}" for node in range(count)), directory / "twin"]
    async with AsyncExitStack() as stack:
        hosts: Hosts
        if machines:
            hosts = await Machines.start(homes, directory.parent)
        else:
            hosts = await stack.enter_async_context(loopback.running(homes))
        objects = await stack.enter_async_context(store.running(hosts.store()))
        net = Network(directory, homes, hosts, objects, prune)
        stack.callback(net.close)
        stack.push_async_callback(net.close_doors)
        await net.found(release)
        yield net
