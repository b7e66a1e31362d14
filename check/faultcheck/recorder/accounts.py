"""The recorder's own accounts. They are new, so the record holds every payment that they make."""

import asyncio
from contextlib import suppress
from pathlib import Path
from random import Random

from keyturn import Client, NodeError, Timeout, Wallet
from keyturn.encoding import encode
from keyturn.owners import Joint, digest_statement
from keyturn.signer import JointSigner, Signer
from keyturn.transfers import Order

from ..program import attempt, keyturn
from .tap import Tap

FUNDS = 1_000_000


class Board(JointSigner):
    """All holders of a joint account, of whom others sign each time."""

    def __init__(self, threshold: int, holders: list[Signer], random: Random) -> None:
        super().__init__(Joint.of(threshold, [holder.keys for holder in holders]), *holders)
        self._all = sorted(holders, key=lambda holder: self.keys.holders.index(holder.keys))
        self._random = random

    def sign(self, network: bytes, name: str, encoded: bytes) -> bytes:
        some = self._random.sample(self._all, self.keys.threshold)
        return JointSigner(self.keys, *some).sign(network, name, encoded)

    def forgeries(self, order: Order, network: bytes) -> list[bytes]:
        """True signatures that are too few, too many, repeated, misplaced or for a laxer policy."""

        def parts(policy: Joint) -> list[bytes]:
            statement = digest_statement(policy, "transfer", encode(order))
            signed = (holder.sign(network, "digest", statement) for holder in self._all)
            return [bytes([number]) + part for number, part in enumerate(signed)]

        needed, true = self.keys.threshold, parts(self.keys)
        laxer = parts(Joint(needed - 1, self.keys.holders))
        lists = [
            true[: needed - 1],
            true[: needed + 1],
            [true[0], *true[: needed - 1]],
            true[:needed][::-1],
            laxer[:needed],
            laxer[: needed - 1],
        ]
        return [b"".join(each) for each in lists]


class Opener:
    def __init__(self, wallets: Path, network: Path, urls: list[str]) -> None:
        self._wallets = wallets
        self._directory = network
        self._network = ("--network", network / "network.json", "--node", ",".join(urls))

    async def sole(self, name: str, suite: str) -> Signer:
        signer = await self._wallet(name, suite)
        await keyturn(*self._opening(name, "test:0"))
        return signer

    async def joint(self, tap: Tap, name: str, suites: list[str], random: Random) -> Board:
        """All holders but one must sign. It tries until the account is there, whatever fails."""
        names = [f"{name}-{number}" for number in range(len(suites))]
        holders = await asyncio.gather(*map(self._wallet, names, suites))
        policy = ("--threshold", len(names) - 1, "--holder", *(self._wallets / n for n in names))
        await keyturn("account", "new", self._wallets / name, *policy)
        board = Board(len(names) - 1, holders, random)
        account = {"account": board.keys.account_id.hex()}
        while not (await tap.ask(random.choice(tap.nodes), "payer", account)).ok:
            await attempt(*self._opening(name, "test:992"), "--timeout", 10)
        return board

    async def dated(self, tap: Tap) -> tuple[bytes, Signer]:
        """It tries until the account is there, whatever fails."""
        wallet = Wallet.create(folder := self._wallets / "dated", "hybrid", dated=True)
        funder = Wallet.load_test(self._directory, 989)
        with Client(tap.genesis, tap.urls, remember=False, timeout_s=10) as client:
            while True:
                with suppress(NodeError, Timeout):
                    new = await asyncio.to_thread(client.new_reference, funder)
                    await asyncio.to_thread(client.open, funder, folder, FUNDS, new)
                    return wallet.account, Signer.load(*folder.glob("keys/*.key"))

    async def _wallet(self, name: str, suite: str) -> Signer:
        await keyturn("account", "new", self._wallets / name, "--suite", suite)
        return Signer.load(*(self._wallets / name).glob("keys/*.key"))

    def _opening(self, name: str, funder: str) -> tuple[object, ...]:
        file = self._wallets / name / "account.json"
        return ("account", "open", file, "--amount", FUNDS, "--from", funder, *self._network)
