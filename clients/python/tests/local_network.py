"""A real network of four validators, driven through the command line."""

import json
import os
import re
import subprocess
import time
from contextlib import AbstractContextManager
from enum import Enum
from pathlib import Path
from unittest.mock import patch

import httpx
import pytest

from keyturn import Client, Genesis, Wallet
from localnet import OLDEST_LIVE, RELEASE, REPOSITORY, Localnet

BINARY = Path(os.environ.get("KEYTURN_BIN", REPOSITORY / "target/debug/keyturn")).resolve()

# These read an account's business, and take no wallet but that of `--as` or `--from`.
PARTYS_COMMANDS = ("payment submit", "payment cancel", "hold show", "receipt get", "member list")


class Why(Enum):
    """Why a test needs an open network. One before protocol version 7 is open with no reason given.

    The reasons after the first are bugs, each with a test in `test_closed_limits.py`.
    """

    ANYONE_READS = "it is about what only an open network shows to anyone"
    TERMS_CHECK = "no party can check its terms"
    JOINT_WALLET = "a joint account's wallet takes the place of its holder's pass"
    SETTLED_REKEY = "a settled change of keys times out if the sender's pass has ended with it"
    JOINT_CLAIM = "the holders of a frozen joint account cannot claim it"
    RECEIVERS = "one node's word decides whether a receiver exists"
    OTHER_NETWORK = "a node of another network is not named as the cause of a refusal"
    MISSING_KEYS = "a wallet whose keys do not count is not told what it lacks"


def on_open_network(why: Why) -> pytest.MarkDecorator:
    """Gives a test an open `network`."""
    return pytest.mark.parametrize("open_because", [why], indirect=True, ids=["open"])


class LocalNetwork(Localnet):
    """It is closed unless it is `open_because` of something, or begins before protocol version 7.

    With `release`, 0.4.1 makes the network and runs its nodes and commands, until `upgrade`.

    It also runs the nodes of any network below protocol version 6.
    """

    def __init__(
        self,
        directory: Path,
        *options: str,
        version: int | None = None,
        window_blocks: int = 200,
        release: bool = False,
        open_because: Why | None = None,
        closed: bool = True,
    ) -> None:
        assert closed, "an open network needs `open_because`"
        is_old = release or (version or OLDEST_LIVE) < OLDEST_LIVE
        if is_old and not RELEASE:
            pytest.skip("needs release 0.4.1, in KEYTURN_RELEASE_0_4")
        super().__init__(directory, RELEASE if release else BINARY)
        self.nodes_binary = RELEASE if is_old else BINARY
        self.is_closed = not (open_because or is_old or (version or 7) < 7)
        self.party: Wallet | None = None
        """Its clients speak for this wallet, and so do the commands that name none."""
        self.init(
            "--accounts=250",
            "--block-ms=100",
            "--epoch-blocks=20",
            f"--window-blocks={window_blocks}",
            *([f"--protocol-version={version}"] if version else []),
            *(["--closed"] if self.is_closed and "--closed" not in options else []),
            *options,
        )
        self.genesis = Genesis.load(directory / "net/genesis.json")

    def attempt(
        self, *arguments: object, **environment: str | None
    ) -> subprocess.CompletedProcess[str]:
        words = " ".join(map(str, arguments))
        is_partys = words.startswith(PARTYS_COMMANDS) and not re.search(" --(as|from)[ =]", words)
        if self.is_closed and self.party and is_partys:
            arguments += (f"--as={self.party.directory}",)
        return super().attempt(*arguments, **environment)

    def run_offline(self, *arguments: object) -> dict:
        return self.run(*arguments, "--genesis=net/genesis.json", KEYTURN_NETWORK=None)

    def upgrade(self) -> None:
        self.hand_over(BINARY)

    def client(self, *parties: Wallet, **options) -> Client:
        """It speaks for `parties`, or else for the network's party."""
        client = Client(
            self.genesis, options.pop("nodes", self.urls), **{"timeout_s": 300} | options
        )
        for wallet in parties or filter(None, [self.is_closed and self.party]):
            client.speak_for(wallet)
        return client

    def observer(self, **options) -> Client:
        """The test's own client, which reads everything. No wallet under test may use it."""
        client = self.client(**{"remember": False} | options)
        if self.is_closed:
            client.speak_for(self.directory / "net/reader")
        return client

    def observers_headers(self) -> dict[str, str]:
        """For the test's own requests to the first node, which it makes as that node's operator."""
        if not self.is_closed:
            return {}
        token = self.run("pass", "token", "--as=net/node0", "--node", self.urls[0])["token"]
        return {"Keyturn-Token": token}

    def observe(self, path: str) -> httpx.Response:
        headers = self.observers_headers()
        return httpx.get(self.urls[0] + path, headers=headers, trust_env=False, timeout=300)

    def transfer(self, wallet: Wallet, reference: str | bytes) -> dict:
        """Has the command line pay 1 to `test:1`."""
        name = reference.hex() if isinstance(reference, bytes) else reference
        paying = ("--from", wallet.directory, "--to=test:1", "--amount=1")
        return self.run("transfer", *paying, "--reference", name)

    def fund(self, directory: Path, suite: str = "classical") -> Wallet:
        """Makes a wallet and opens its account with 1,000."""
        wallet, funder = (
            Wallet.create(directory, suite),
            Wallet.load_test(self.directory / "net", 0),
        )
        if self.binary == RELEASE:
            self.run("account", "open", directory, "--from=test:0", "--amount=1000")
            return wallet
        with self.client(remember=False) as client:
            assert client.open(funder, wallet.keys, 1000, client.new_reference(funder)).settled
        return wallet


class Meddler(httpx.HTTPTransport):
    """Passes requests on, and lets `meddle(request, answer)` replace or lose each JSON answer."""

    def __init__(self, meddle) -> None:
        super().__init__()
        self.meddle = meddle

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if request.url.path.endswith(("/statement", "/evidence")):
            request.headers["Accept"] = "application/json"
        response = super().handle_request(request)
        is_about_tokens = request.url.path == "/v1/tokens" or response.status_code == 401
        is_json = request.url.path != "/readyz" and "octet-stream" not in request.headers["Accept"]
        if is_about_tokens or not is_json:
            return response
        return httpx.Response(200, json=self.meddle(request, json.loads(response.read())))


class Replayer(httpx.HTTPTransport):
    """Makes the first node show the account as it is now, until `catch_up` is called."""

    def __init__(self, network: LocalNetwork, account: bytes) -> None:
        super().__init__()
        # The node may be a block behind the one that has opened the account.
        with network.observer() as client:
            height = client.account(account).height
        with Client(network.genesis, network.urls[:1], remember=False, timeout_s=300) as client:
            while client.tip().height < height:
                time.sleep(0.05)
        paths = ("/v1/status", f"/v1/accounts/{account.hex()}")
        self._old = {network.urls[0] + path: network.observe(path).json() for path in paths}

    def catch_up(self) -> None:
        self._old = {}

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if (old := self._old.get(str(request.url))) is not None:
            return httpx.Response(200, json=old)
        return super().handle_request(request)


class Counter(httpx.HTTPTransport):
    """Keeps the path and query of each request, and what was posted."""

    def __init__(self) -> None:
        super().__init__()
        self.asked, self.posted = [], []

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        self.asked.append(request.url.raw_path.decode())
        if request.method == "POST":
            self.posted += json.loads(request.content).get("transfers", [])
        return super().handle_request(request)

    def count(self, text: str) -> int:
        return sum(text in path for path in self.asked)


def without_index() -> AbstractContextManager[object]:
    """Leaves a dated reference to the chain, as release 0.4.0 does."""
    return patch("keyturn.names.UsedNames.require_unused", lambda *_: None)


class Gone(Counter):
    """Its nodes have pruned accounts' orders and entries below a height, and perhaps all receipts."""

    def __init__(self, below: int = 2**63, receipts: bool = False) -> None:
        super().__init__()
        self.below, self.receipts = below, receipts

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        path, is_old = request.url.path, int(request.url.params.get("from", 0)) < self.below
        is_history = is_old and path.endswith(("/statement", "/sent"))
        if is_history or (self.receipts and path.startswith("/v1/transfers/")):
            return httpx.Response(410, json={"error": {"code": "pruned", "message": "it is gone"}})
        return super().handle_request(request)
