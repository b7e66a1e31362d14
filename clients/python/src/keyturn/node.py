"""HTTP to one node, which may be down, slow or lying, or stand behind a proxy."""

import json
import time
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from dataclasses import field as attribute
from threading import Event
from typing import Any, Self, TypeVar

import httpx

from .deadline import Deadline
from .encoding import decode, from_hex
from .errors import Invalid, NodeError, require
from .passes import TOKEN_HEADER, About, Passes, account_in

T = TypeVar("T")

# Sixteen handovers of the largest committee, in hex.
MAX_ANSWER_BYTES = 512 << 20
# A node that is sending gets a second more for each of these, so that a slow link can finish.
SLOWEST_BYTES_PER_S = 256 << 10
LAG_PAUSES_S = (0.05, 0.2, 0)

_OR_ANOTHERS = ", or it does not concern the caller"

# A proxy's own refusals, which come with a page and no JSON. Any other page may be gone soon.
_PROXY_CODES = {401: "unauthorized", 403: "unauthorized", 407: "unauthorized", 413: "too_large"}


def field(answer: object, name: str, kind: type[T]) -> T:
    value = answer.get(name) if isinstance(answer, dict) else None
    if not isinstance(value, kind):
        raise Invalid(f"the answer lacks the field {name}")
    return value


def encoded_field(answer: object, name: str, kind: type[T]) -> T:
    return decode(kind, from_hex(field(answer, name, str)))


def refusal(answer: object) -> NodeError:
    error = field(answer, "error", dict)
    code, message = field(error, "code", str)[:40], field(error, "message", str)[:400]
    return NodeError(_printable(code), _printable(message))


def may_be_anothers(error: NodeError) -> bool:
    """Whether a node of a closed network lacks something or does not show it to the caller."""
    return error.code == "not_found" and _OR_ANOTHERS in error.args[1]


def _printable(text: str) -> str:
    """A node words its own errors, which must not steer a terminal or forge a line of a log."""
    return "".join(letter if letter.isprintable() else "\ufffd" for letter in text)


def committed(get: Callable[[], T]) -> T:
    """Gets something that must exist, since it belongs to a block that was shown to us.

    Behind a balancer, the next request may reach a node that is a block behind.
    """
    for pause_s in LAG_PAUSES_S:
        try:
            return get()
        except NodeError as error:
            if error.code != "not_found":
                raise
        time.sleep(pause_s)
    raise NodeError("catching_up", "the node does not have that block yet")


def _headers(accept: str, tokens: list[str]) -> dict[str, str]:
    # A compressed answer could grow past the limit within one chunk.
    usual = {"Accept-Encoding": "identity", "Accept": accept}
    return usual | ({TOKEN_HEADER: ",".join(tokens)} if tokens else {})


def _asks_for_token(response: httpx.Response) -> bool:
    return bool(response.headers.get("WWW-Authenticate") == TOKEN_HEADER)


def _is_not_permitted(result: object) -> bool:
    error = result.get("error") if isinstance(result, dict) else None
    return isinstance(error, dict) and error.get("code") == "not_permitted"


def _json(status: int, data: bytearray) -> dict[str, Any]:
    try:
        answer = json.loads(data)
    except (ValueError, RecursionError):
        answer = None
    if not isinstance(answer, dict):
        phrase = httpx.codes.get_reason_phrase(status)
        code = _PROXY_CODES.get(status, "unreachable")
        raise NodeError(code, f"status {status} {phrase} with no JSON object, as from a proxy")
    return answer


@dataclass(frozen=True)
class Address:
    """A node's base URL. Its password is held apart, so that no message or log can show it."""

    url: str
    auth: httpx.BasicAuth | None

    @classmethod
    def parse(cls, text: str) -> Self:
        shown = "…@" + text.rpartition("@")[2] if "@" in text else text
        problem = f"the node {shown!r} is not an http:// or https:// URL"
        if "@" in text:
            problem += ", or its password has a / ? or # that is not percent-encoded"
        try:
            url = httpx.URL(text.strip())
        except httpx.InvalidURL:
            # The library's message quotes the text.
            raise Invalid(problem) from None
        bare = str(url.copy_with(userinfo=b"")).rstrip("/")
        require(url.scheme in ("http", "https") and bool(url.host) and "@" not in bare, problem)
        return cls(bare, httpx.BasicAuth(url.username, url.password) if url.userinfo else None)


@dataclass(frozen=True)
class Node:
    """One attempt's access to one node. Nothing that it returns is verified."""

    http: httpx.Client
    address: Address
    patience: Deadline
    """For this attempt."""
    deadline: Deadline
    """For the whole call."""
    turn: Deadline
    """After this, progress no longer keeps the next node from being tried."""
    passes: Passes
    old_state: Event = attribute(default_factory=Event)
    """Set once it has given a state whose time does not show that it is the present one."""

    def get(self, path: str) -> dict[str, Any]:
        answer = self.request("GET", path)
        if "error" in answer and may_be_anothers(refusal(answer)):
            for others in self.passes.left_out():
                self.note_claim()
                response, data = self._exchange("GET", path, None, about=others)
                answer = _json(response.status_code, data)
                if "error" not in answer or not may_be_anothers(refusal(answer)):
                    break
        if "error" in answer:
            raise refusal(answer)
        return answer

    def get_committed(self, path: str) -> dict[str, Any]:
        return committed(lambda: self.get(path))

    def get_bytes(self, path: str, name: str | None = None) -> bytes:
        """Asks for the binary form. A node that has only JSON gives it in the field `name`."""
        response, data = self._exchange("GET", path, None, "application/octet-stream")
        is_json = response.headers.get("Content-Type") == "application/json"
        if response.status_code == httpx.codes.OK and not is_json:
            return bytes(data)
        answer = _json(response.status_code, data)
        if "error" in answer or name is None:
            raise refusal(answer)
        return from_hex(field(answer, name, str))

    def get_encoded(self, path: str, kind: type[T], name: str | None = None) -> T:
        return decode(kind, self.get_bytes(path, name))

    def note_progress(self) -> None:
        """Called when something new has been verified."""
        self.deadline.restart()
        self.note_claim()

    def note_step(self, *step: Hashable) -> None:
        """As `note_progress`, for work that each attempt does anew. A repeat is no progress."""
        self.deadline.restart_once_for(step)
        self.note_claim()

    def note_claim(self, worth_s: float = 0) -> None:
        """Called after an answer that is verified only later. The call gains at most `worth_s`."""
        self.deadline.extend(min(worth_s, self.deadline.seconds - self.deadline.left()))
        if self.turn.left() > 0:
            self.patience.restart()

    def is_ready(self) -> bool:
        """Whether the node says that it sees commits."""
        return self._exchange("GET", "/readyz", None)[0].status_code == httpx.codes.OK

    def request(self, method: str, path: str, body: object = None) -> dict[str, Any]:
        """The JSON answer, whatever its status."""
        response, data = self._exchange(method, path, body)
        return _json(response.status_code, data)

    def submit(self, sender: bytes, body: object) -> dict[str, Any]:
        """Posts orders of `sender`. A closed network proves a repeat only to one who has its token."""

        def post(tokens: list[str]) -> dict[str, Any]:
            response, data = self._transmit("POST", "/v1/transfers", body, "*/*", tokens)
            return _json(response.status_code, data)

        answer = post(self.passes.at_hand(self.address.url, sender, self._token_for))
        results = answer.get("results")
        is_untold = isinstance(results, list) and any(map(_is_not_permitted, results))
        if is_untold and (tokens := self.passes.renew(self.address.url, sender, self._token_for)):
            return post(tokens)
        return answer

    def _exchange(
        self, method: str, path: str, body: object, accept: str = "*/*", about: About = None
    ) -> tuple[httpx.Response, bytearray]:
        url, about = self.address.url, about or account_in(path)
        tokens = self.passes.at_hand(url, about, self._token_for)
        response, data = self._transmit(method, path, body, accept, tokens)
        if _asks_for_token(response) and (tokens := self.passes.renew(url, about, self._token_for)):
            return self._transmit(method, path, body, accept, tokens)
        return response, data

    def _token_for(self, signed_pass: bytes) -> tuple[str, int]:
        response, data = self._transmit(
            "POST", "/v1/tokens", {"pass": signed_pass.hex()}, "*/*", []
        )
        if "error" in (answer := _json(response.status_code, data)):
            raise refusal(answer)
        token = field(answer, "token", str)
        require(token.isascii() and token.isalnum(), "the token fits no header")
        return token, field(answer, "seconds", int)

    def _transmit(
        self, method: str, path: str, body: object, accept: str, tokens: list[str]
    ) -> tuple[httpx.Response, bytearray]:
        data = bytearray()
        with self._open(
            method, path, body, _headers(accept, tokens), self.seconds_left()
        ) as response:
            for chunk in response.iter_bytes():
                self._take(chunk, data)
        return response, data

    def frames(self, path: str, silence_s: float) -> Iterator[bytes]:
        """Those of an endless stream, each without its length."""
        data, url, about = bytearray(), self.address.url, account_in(path)
        headers = _headers(
            "application/octet-stream", self.passes.at_hand(url, about, self._token_for)
        )
        with self._open("GET", path, None, headers, silence_s) as response:
            # Its caller opens another stream.
            if _asks_for_token(response):
                self.passes.renew(url, about, self._token_for)
            for chunk in response.iter_bytes() if response.status_code == httpx.codes.OK else ():
                self._take(chunk, data)
                while len(data) >= (end := 4 + int.from_bytes(data[:4], "little")):
                    yield bytes(data[4:end])
                    del data[:end]
        raise NodeError("unreachable", "its stream has ended")

    def _take(self, chunk: bytes, data: bytearray) -> None:
        data += chunk
        require(len(data) <= MAX_ANSWER_BYTES, "the answer is too long")
        # Half of the call's time is kept for other nodes.
        if self.deadline.left() - self.patience.left() > self.deadline.seconds / 2:
            self.patience.extend(len(chunk) / SLOWEST_BYTES_PER_S)
        self.seconds_left()

    @contextmanager
    def _open(
        self, method: str, path: str, body: object, headers: dict[str, str], silence_s: float
    ) -> Iterator[httpx.Response]:
        try:
            with self.http.stream(
                method,
                self.address.url + path,
                json=body,
                auth=self.address.auth,
                headers=headers,
                timeout=silence_s,
                extensions={"trace": self._check_before_sending},
            ) as response:
                require("Content-Encoding" not in response.headers, "the answer is compressed")
                yield response
        except httpx.HTTPError as error:
            # A proxy's refusal of a tunnel comes as text that starts with its status.
            is_refusal = isinstance(error, httpx.ProxyError) and str(error)[:3] in ("403", "407")
            raise NodeError("unauthorized" if is_refusal else "unreachable", repr(error)) from error

    def _check_before_sending(self, event: str, _details: object) -> None:
        """A connection may open long after the caller has left. Nothing is sent on it then."""
        if event.endswith("send_request_headers.started"):
            self.seconds_left()

    def is_overdue(self) -> bool:
        return min(self.patience.left(), self.deadline.left()) <= 0

    def seconds_left(self) -> float:
        left = min(self.patience.left(), self.deadline.left())
        if left <= 0:
            raise NodeError("timeout", "the node is too slow")
        return left
