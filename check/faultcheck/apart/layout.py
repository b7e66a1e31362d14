"""Where each process of a run on separate machines is, and the files that all machines get."""

import json
import shutil
import socket
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Self

from keyturn.signer import Signer

from ..driver import network
from ..program import keyturn

LAYOUT = "layout.json"
VAULT = "vault"
NODE_PORT = 7600
STORE_PORT = 7800
SIGNER_PORT = 7801
FORGER_PORT = 7900
LOOPBACK = "127.0.0.1"
MAX_VALIDATORS = 48


@dataclass(frozen=True)
class Layout:
    validators: list[str]
    recorder: str
    """It also runs the store, a signer, a standby and the forger."""
    seed: int
    prune: bool

    @classmethod
    def load(cls, directory: Path) -> Self:
        return cls(**json.loads((directory / LAYOUT).read_text()))

    @property
    def nodes(self) -> list[int]:
        return list(range(len(self.validators)))

    def p2p(self, node: int) -> str:
        """The standby has the number after the last validator's."""
        return f"{[*self.validators, self.recorder][node]}:{NODE_PORT + 2 * node}"

    def api(self, node: int) -> str:
        return f"{[*self.validators, self.recorder][node]}:{NODE_PORT + 2 * node + 1}"

    def store(self) -> str:
        return f"{self.recorder}:{STORE_PORT}"

    def signer(self) -> str:
        return f"{self.recorder}:{SIGNER_PORT}"

    def forger(self) -> list[str]:
        """For each of its nodes, the address for peers and then that for clients."""
        return [f"{self.recorder}:{FORGER_PORT + n}" for n in range(2 * len(self.validators))]

    def config(self, node: int, validator: int, strangers: list[str]) -> str:
        peers = [*(self.p2p(other) for other in self.nodes if other != validator), *strangers]
        own = listening(self.p2p(node)), listening(self.api(node))
        history = network.history(validator, self.prune, peers, self.api(0))
        return network.config(validator, *own, peers, discover=True) + history

    def operators_config(self, node: int) -> str:
        """For a copy of that node's home, from which commands reach the node."""
        host, _, port = self.api(node).rpartition(":")
        api = f"{socket.gethostbyname(host)}:{port}"
        history = network.history(node, self.prune, [self.p2p(0), self.p2p(1)], self.api(0))
        return network.config(node, listening(self.p2p(node)), api, [], discover=True) + history


def listening(address: str) -> str:
    """On every interface, unless all is on loopback."""
    host, _, port = address.rpartition(":")
    return f"{LOOPBACK if host == LOOPBACK else '0.0.0.0'}:{port}"


async def found(directory: Path, layout: Layout) -> None:
    """Each home gets its lattice key now, so that the recorder's copy of it can register that."""
    await network.init(directory, len(layout.nodes), layout.prune, layout.p2p, layout.api)
    for node in layout.nodes:
        Signer.generate("lattice").save(directory / f"node{node}/keys")
    await keyturn("signer", "init", "--dir", directory / VAULT, "--address", layout.signer())
    (directory / "logs").rmdir()
    (directory / LAYOUT).write_text(json.dumps(asdict(layout)))


def copy_privately(source: Path, to: Path) -> None:
    """Keys must be closed to other users, however the files came to this machine."""
    shutil.copytree(source, to)
    for path in to.rglob("*"):
        path.chmod(0o700 if path.is_dir() else 0o600)
