"""A bridge that joins a network namespace for each host. Faults lose packets in silence."""

import asyncio
from itertools import count

from ..program import tool
from .hosts import Direction

# No interface has this address, so a packet that is sent to it reaches nobody.
NOWHERE = "02:00:00:00:ff:ff"
RECORDER = 253


def address(host: int) -> str:
    return f"10.0.0.{host + 1}"


def _mac(host: int) -> str:
    return f"02:00:00:00:00:{host:02x}"


def _neighbour(host: int, device: str, reachable: bool = True) -> str:
    """Fixed entries, since a failed ARP request would tell the sender that a host is gone."""
    mac = _mac(host) if reachable else NOWHERE
    return f"neighbour replace {address(host)} lladdr {mac} dev {device} nud permanent"


class Switch:
    def __init__(self, size: int) -> None:
        self._hosts = range(size)
        self._blocked: set[Direction] = set()
        self._names: dict[int, str] = {}
        """The namespace and the bridge's port of each host that is plugged in."""
        self._serials = count()

    async def start(self) -> None:
        await tool("mount", "--mkdir", "-t", "tmpfs", "none", "/run/netns")
        await self._ip(
            None,
            "link set lo up",
            f"link add name switch address {_mac(RECORDER)} up type bridge",
            f"address add {address(RECORDER)}/24 dev switch",
            *(_neighbour(host, "switch") for host in self._hosts),
        )

    def launcher(self, host: int) -> list[str]:
        """`ip netns exec` would also copy the mounts, and so keep other hosts' disks in use."""
        return ["nsenter", f"--net=/run/netns/{self._names[host]}"]

    async def plug(self, hosts: list[int]) -> None:
        """Each gets a new network stack, which knows none of its earlier connections."""
        commands = []
        for host in hosts:
            name = self._names[host] = f"host{next(self._serials)}"
            commands += [
                f"netns add {name}",
                f"link add {name} type veth peer name eth0 address {_mac(host)} netns {name}",
                f"link set {name} master switch up",
            ]
        await self._ip(None, *commands)
        await asyncio.gather(*(self._configure(host) for host in hosts))

    async def unplug(self, hosts: list[int]) -> None:
        names = [self._names.pop(host) for host in hosts]
        await self._ip(
            None,
            *(f"link set {name} nomaster" for name in names),
            *(f"netns delete {name}" for name in names),
        )

    async def block(self, directions: set[Direction]) -> None:
        self._blocked = directions
        await asyncio.gather(*(self._ip(host, *self._neighbours(host)) for host in self._names))

    async def _configure(self, host: int) -> None:
        await self._ip(
            host,
            f"address add {address(host)}/24 dev eth0",
            "link set eth0 up",
            _neighbour(RECORDER, "eth0"),
            *self._neighbours(host),
        )

    def _neighbours(self, host: int) -> list[str]:
        others = (other for other in self._hosts if other != host)
        return [_neighbour(other, "eth0", (host, other) not in self._blocked) for other in others]

    async def _ip(self, host: int | None, *commands: str) -> None:
        launcher = [] if host is None else self.launcher(host)
        await tool(*launcher, "ip", "-batch", "-", text="\n".join(commands) + "\n")
