"""A real network of four validators, driven through the command line."""

import json
import os
import time
from contextlib import AbstractContextManager
from pathlib import Path
from unittest.mock import patch

import httpx
import pytest

from keyturn import Client, Genesis, Wallet
from localnet import OLDEST_LIVE, RELEASE, REPOSITORY, Localnet

BINARY = Path(os.environ.get("KEYTURN_BIN", REPOSITORY / "target/debug/keyturn")).resolve()


class LocalNetwork(Localnet):
    """With `release`, 0.4.1 makes the network and runs its nodes and commands, until `upgrade`.

    It also runs the nodes of any network below protocol version 6.
    """

    def __init__(
        self,
        directory: Path,
        *options: str,
        version: int | None = None,
        window_blocks: int = 200,
        release: bool = False,
        closed: bool = False,
    ) -> None:
        is_old = release or (version or OLDEST_LIVE) < OLDEST_LIVE
        if is_old and not RELEASE:
            pytest.skip("needs release 0.4.1, in KEYTURN_RELEASE_0_4")
        super().__init__(directory, RELEASE if release else BINARY)
        self.nodes_binary = RELEASE if is_old else BINARY
        self.init(
            "--accounts=250",
            "--block-ms=100",
            "--epoch-blocks=20",
            f"--window-blocks={window_blocks}",
            *([f"--protocol-version={version}"] if version else []),
            *(["--closed"] if closed else []),
            *options,
        )
        self.genesis = Genesis.load(directory / "net/genesis.json")

    def run_offline(self, *arguments: object) -> dict:
        return self.run(*arguments, "--genesis=net/genesis.json", KEYTURN_NETWORK=None)

    def upgrade(self) -> None:
        self.hand_over(BINARY)

    def client(self, **options) -> Client:
        return Client(self.genesis, self.urls, **{"timeout_s": 300} | options)

    def observer(self, **options) -> Client:
        """The test's own client, which reads everything. No wallet under test may use it."""
        client = self.client(**{"remember": False} | options)
        if (reader := self.directory / "net/reader").exists():
            client.speak_for(reader)
        return client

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
        with network.client(remember=False) as client:
            height = client.account(account).height
        with Client(network.genesis, network.urls[:1], remember=False, timeout_s=300) as client:
            while client.tip().height < height:
                time.sleep(0.05)
        paths = ("/v1/status", f"/v1/accounts/{account.hex()}")
        urls = (network.urls[0] + path for path in paths)
        self._old = {url: httpx.get(url, trust_env=False, timeout=300).json() for url in urls}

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
