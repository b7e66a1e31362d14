"""What the driver needs of the places where nodes run."""

from typing import Protocol

from .disk import Disk

Direction = tuple[int, int]
"""A sender and a receiver."""


class Hosts(Protocol):
    """One host for each validator, and a last one for a twin."""

    disks: list[Disk]
    """Each host's own, which can lose power, fill up and fail. Empty if they share one."""

    def p2p(self, node: int) -> str: ...

    def api(self, node: int) -> str: ...

    def peer(self, dialer: int, target: int) -> str:
        """The address at which `dialer` reaches `target`."""

    def store(self) -> str:
        """An address of the driver's own machine that every host reaches."""

    def spare(self, number: int) -> str:
        """More such addresses, with ports that no outgoing call can take."""

    def launcher(self, node: int) -> list[str]:
        """What goes before a command to run it on that host."""

    async def block(self, directions: set[Direction], reset: bool) -> None:
        """From now on exactly these carry nothing. Links close at once if `reset` and possible."""

    async def power_off(self, nodes: list[int]) -> None:
        """Their processes are frozen, and are killed next."""

    async def power_on(self, nodes: list[int]) -> None: ...

    async def new_disk(self, node: int) -> None:
        """Gives the node an empty home."""

    async def flush(self, node: int) -> None:
        """Makes the driver's own changes to the home outlast a power loss."""
