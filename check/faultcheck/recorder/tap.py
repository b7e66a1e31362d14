"""The only way to a node's API, so that nothing goes unrecorded."""

import asyncio
import json
import re
from collections.abc import Awaitable
from concurrent.futures import Executor
from dataclasses import dataclass
from itertools import count
from typing import Any, TextIO

import aiohttp

from keyturn.bodies import Body
from keyturn.encoding import decode_frames, encode
from keyturn.genesis import Genesis

from ..record import Exchange, now, write_line

REQUEST_TIMEOUT_S = 5.0
CLOSING_TIMEOUT_S = 30.0
STATUS_EVERY_S = 0.1
STREAM_LINES = 3
FIRST_RECEIPTS = 20
METRICS_EVERY_POLLS = 5
GAUGES = re.compile(
    r"^keyturn_(height|voting|record_lost|p2p_validators|p2p_guests) (\d+)", re.MULTILINE
)

# Arguments that a path does not name go into the query.
PATHS = {
    "status": "/v1/status",
    "ready": "/readyz",
    "submit": "/v1/transfers",
    "transfer": "/v1/transfers/{id}",
    "account": "/v1/accounts/{account}",
    "reference": "/v1/accounts/{account}/references/{reference}",
    "entry": "/v1/accounts/{account}/references/{reference}/entry",
    "statement": "/v1/accounts/{account}/statement",
    "book": "/v1/accounts/{account}/statement",
    "payer": "/v1/accounts/{account}",
    "metrics": "/metrics",
    "supply": "/v1/supply",
    "block": "/v1/blocks/{height}",
    "evidence": "/v1/blocks/{height}/evidence",
    "handovers": "/v1/handovers",
    "bodies": "/v1/archive/bodies",
    "commits": "/v1/commits",
    "schedule": "/v1/schedule",
    "equivocations": "/v1/equivocations",
    "token": "/v1/tokens",
}
# A closed network gives these to anyone, so they are never asked with a token.
PUBLIC = {"status", "ready", "block", "evidence", "handovers", "commits", "schedule"}
PUBLIC |= {"equivocations"}
READER = "reader"


@dataclass(frozen=True)
class Pass:
    signed: str
    account: str | None


class Tap:
    def __init__(
        self, genesis: Genesis, urls: list[str], session: aiohttp.ClientSession, file: TextIO
    ) -> None:
        self.genesis = genesis
        self.urls = urls
        """For the command line. Those of a closed network are on loopback."""
        self.passes: dict[str, Pass] = {}
        """By caller, from just before the network closes. The recorder itself is the `READER`."""
        self.askers: dict[tuple[int, str], str] = {}
        """Who asks a node for a route, if not the `READER`."""
        self.as_reader: tuple[object, ...] = ()
        """The options that make the command line the `READER`."""
        self.nodes = range(len(urls))
        self.height = 0
        """The highest that any node has reported."""
        self.statuses: list[dict[str, Any]] = [{} for _ in urls]
        """Each node's latest, or nothing if it gave no answer."""
        self.down: set[int] = set()
        """The nodes whose processes the driver has ended."""
        self.links = [0 for _ in urls]
        """How many links each node had at its latest answer."""
        self.suite = str(genesis.suite)
        self.acknowledged = 0
        """The highest block in which a node has acknowledged a payment."""
        self.first_receipts: list[dict[str, Any]] = []
        self.has_joint_accounts = False
        self.late_stories = 0
        """How many have begun with a reference that the chain no longer holds."""
        self.has_banks = False
        self.credit_transfers = 0
        """How many the paid banks have dealt with."""
        self.decoders: Executor | None = None
        """For bodies, in place of a thread."""
        self._addresses = urls
        self._tokens: dict[tuple[int, str], Exchange] = {}
        self._session = session
        self._file = file

    async def ask(
        self, node: int, route: str, args: dict[str, Any] | None = None, closing: bool = False
    ) -> Exchange:
        args, who = args or {}, self.askers.get((node, route), READER)
        token = None if route in PUBLIC else await self._token(node, who)
        sent, limit_s = now(), CLOSING_TIMEOUT_S if closing else REQUEST_TIMEOUT_S
        status, answer, failure = await within(limit_s, self._request(node, route, args, token))
        if self.passes and route not in PUBLIC and _is_refusal(answer):
            # Whether the token had cause to end is one rule's question, for which its age will do.
            self._tokens.pop((node, who), None)
            status, answer, failure = 0, token and token.sent, "not permitted"
        exchange = Exchange(node, route, args, sent, now(), status, answer, failure, closing)
        self.write(exchange)
        if route == "status":
            self.statuses[node] = exchange.answer if exchange.ok else {}
            self.height = max(self.height, self.statuses[node].get("height", 0))
            if self.statuses[node].get("height") == self.height:
                self.suite = self.statuses[node]["suite"]
        elif route == "metrics" and exchange.ok:
            self.links[node] = exchange.answer["p2p_validators"] + exchange.answer["p2p_guests"]
        elif route == "submit" and exchange.ok:
            receipts = [r for r in answer.get("results", [answer]) if "outcome" in r]
            self.acknowledged = max([self.acknowledged, *(r["height"] for r in receipts)])
            self.first_receipts += receipts[: FIRST_RECEIPTS - len(self.first_receipts)]
        return exchange

    async def snoop(
        self, node: int, who: str, is_own: bool, route: str, args: dict[str, Any]
    ) -> None:
        """Of what `who` is shown, it records only the height."""
        token, sent = await self._token(node, who), now()
        request = self._request(node, route, args, token)
        status, answer, failure = await within(REQUEST_TIMEOUT_S, request)
        if status == 401:
            self._tokens.pop((node, who), None)
        if status == 200:
            answer = {"height": _height_shown(route, args, answer)}
        asked = {"who": who, "is_own": is_own, "route": route, "token_from": token and token.sent}
        self.write(Exchange(node, "snoop", asked | args, sent, now(), status, answer, failure))

    async def _token(self, node: int, who: str) -> Exchange | None:
        if who in self.passes and (node, who) not in self._tokens:
            sent, request = now(), self._request(node, "token", {"pass": self.passes[who].signed})
            ending = await within(REQUEST_TIMEOUT_S, request)
            self.write(exchange := Exchange(node, "token", {"who": who}, sent, now(), *ending))
            if exchange.ok:
                self._tokens[node, who] = exchange
        return self._tokens.get((node, who))

    def write(self, exchange: Exchange) -> None:
        write_line(self._file, exchange)

    def report(self, node: int, what: str, args: dict[str, Any], began: float, result: Any) -> None:
        """Records what a command printed, or how a process ended."""
        self.write(Exchange(node, what, args, began, now(), 200, result))

    def says(self, node: int, reason: str) -> bool:
        return str(self.statuses[node].get("reason")).startswith(reason)

    async def watch(self, node: int) -> None:
        for poll in count():
            status = await self.ask(node, "status")
            if status.ok and (not status.answer["voting"] or poll % METRICS_EVERY_POLLS == 0):
                await self.ask(node, "metrics")
            await asyncio.sleep(STATUS_EVERY_S)

    def votes_above(self, node: int, height: int) -> bool:
        status = self.statuses[node]
        return bool(status.get("voting")) and status["height"] > height

    def all_records_are_whole(self) -> bool:
        return all(status and not status.get("record_lost") for status in self.statuses)

    async def _request(
        self, node: int, route: str, args: dict[str, Any], token: Exchange | None = None
    ) -> tuple[int, Any]:
        url = self._addresses[node] + PATHS[route].format(**args)
        headers = {"Keyturn-Token": token.answer["token"]} if token else {}
        if route in ("submit", "token"):
            request = self._session.post(url, json=args, headers=headers)
        else:
            query = {key: value for key, value in args.items() if f"{{{key}}}" not in PATHS[route]}
            request = self._session.get(url, params=query, headers=headers)
        async with request as response:
            if route == "commits" and response.ok:
                return response.status, await _first_lines(response)
            if route == "bodies" and response.ok:
                loop, frames = asyncio.get_running_loop(), await response.read()
                return response.status, await loop.run_in_executor(self.decoders, _gists, frames)
            if route == "metrics" and response.ok:
                gauges = GAUGES.findall(await response.text())
                return response.status, {name: int(value) for name, value in gauges}
            return response.status, parse(await response.read())


def _is_refusal(answer: Any) -> bool:
    results = answer.get("results", [answer]) if isinstance(answer, dict) else []
    return any(it.get("error", {}).get("code") == "not_permitted" for it in results)


def _height_shown(route: str, args: dict[str, Any], answer: Any) -> int:
    match route:
        case "bodies":
            return int(args["from"])
        case "commits":
            return int(answer[-1]["height"])
    return int(answer["through" if route == "statement" else "height"])


async def within(
    limit_s: float, request: Awaitable[tuple[int, Any]]
) -> tuple[int, Any, str | None]:
    """The status and the answer, or else why none came."""
    try:
        async with asyncio.timeout(limit_s):
            return *await request, None
    except TimeoutError:
        return 0, None, "timeout"
    except aiohttp.ClientConnectorError as error:
        refused = isinstance(error.os_error, ConnectionRefusedError)
        return 0, None, "refused" if refused else "unreachable"
    except (aiohttp.ClientError, EOFError):
        return 0, None, "broken"


async def _first_lines(response: aiohttp.ClientResponse) -> list[Any]:
    data = b""
    async for chunk in response.content.iter_any():
        data += chunk
        if data.count(b"\n") >= STREAM_LINES:
            return [parse(line) for line in data.split(b"\n")[:STREAM_LINES]]
    raise EOFError


def _gists(frames: bytes) -> list[dict[str, Any]]:
    return [*map(_gist, decode_frames(Body, frames))]


def _gist(body: Body) -> dict[str, Any]:
    """Whole bodies would swamp the record. A header proves these parts without the rest."""
    controls = [encode(control).hex() for control in body.controls]
    return {"contents": encode(body.contents()).hex(), "controls": controls}


def parse(body: bytes) -> Any:
    """What is not JSON is kept as text, for the judge to object to."""
    try:
        return json.loads(body)
    except ValueError:
        return body.decode(errors="replace")
