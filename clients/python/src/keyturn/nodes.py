"""HTTP to nodes that may be down, slow or lying."""

import json
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import httpx

from .encoding import decode, from_hex
from .errors import Invalid, NodeError, Timeout, require

T = TypeVar("T")

# Sixteen handovers of the largest committee, in hex.
MAX_ANSWER_BYTES = 512 << 20
RETRY_PAUSE_S = 0.1
MAX_RETRY_PAUSE_S = 1.0

# Asking the same node again will not change these.
_LASTING_CODES = frozenset(
    {
        "malformed",
        "forged",
        "expired",
        "unknown_sender",
        "not_found",
        "conflict",
        "pruned",
        "too_large",
        "bad_answer",
    }
)


def field(answer: object, name: str, kind: type[T]) -> T:
    value = answer.get(name) if isinstance(answer, dict) else None
    if not isinstance(value, kind):
        raise Invalid(f"the answer lacks the field {name}")
    return value


def encoded_field(answer: object, name: str, kind: type[T]) -> T:
    return decode(kind, from_hex(field(answer, name, str)))


def refusal(answer: object) -> NodeError:
    error = field(answer, "error", dict)
    return NodeError(field(error, "code", str)[:40], field(error, "message", str)[:400])


@dataclass(frozen=True)
class Node:
    """One attempt's access to one node. Nothing that it returns is verified."""

    http: httpx.Client
    url: str
    deadline: float

    def get(self, path: str) -> dict[str, Any]:
        answer = self.request("GET", path)
        if "error" in answer:
            raise refusal(answer)
        return answer

    def request(self, method: str, path: str, body: object = None) -> dict[str, Any]:
        """The JSON answer, whatever its status."""
        data = bytearray()
        try:
            with self.http.stream(
                method,
                self.url + path,
                json=body,
                # A compressed answer could grow past the limit within one chunk.
                headers={"Accept-Encoding": "identity"},
                timeout=self._seconds_left(),
            ) as response:
                require("Content-Encoding" not in response.headers, "the answer is compressed")
                for chunk in response.iter_bytes():
                    data += chunk
                    require(len(data) <= MAX_ANSWER_BYTES, "the answer is too long")
                    self._seconds_left()
        except httpx.HTTPError as error:
            raise NodeError("unreachable", repr(error)) from error
        try:
            answer = json.loads(data)
        except (ValueError, RecursionError):
            answer = None
        if not isinstance(answer, dict):
            # A proxy's error page, most likely, so the node may be back soon.
            raise NodeError("unreachable", f"status {response.status_code} with no JSON object")
        return answer

    def _seconds_left(self) -> float:
        left = self.deadline - time.monotonic()
        if left <= 0:
            raise NodeError("timeout", "the node is too slow")
        return left


def _base_url(text: str) -> str:
    try:
        url = httpx.URL(text.strip())
    except httpx.InvalidURL as error:
        raise Invalid(f"the node {text!r} is not a URL: {error}") from error
    is_http = url.scheme in ("http", "https") and bool(url.host)
    require(is_http, f"the node {text!r} is not an http:// or https:// URL")
    return str(url).rstrip("/")


class Nodes:
    """Puts a question to one node after another, starting with the last that answered well."""

    def __init__(self, urls: Sequence[str], http: httpx.Client, patience_s: float) -> None:
        require(bool(urls) and not isinstance(urls, str), "give a list of at least one node's URL")
        # One node that is named twice must not outvote another.
        self._urls = list(dict.fromkeys(map(_base_url, urls)))
        self._http = http
        self._patience_s = patience_s
        self._first = 0

    def ask(self, question: Callable[[Node], T], deadline: float) -> T:
        """Returns the first answer that `question` accepts.

        It gives up early only if all were asked, and more than half refuse for a lasting reason.
        """
        patience_s, pause_s = self._patience_s, RETRY_PAUSE_S
        failures: dict[int, NodeError] = {}
        while True:
            first, count = self._first, len(self._urls)
            for index in ((first + step) % count for step in range(count)):
                now = time.monotonic()
                if now >= deadline:
                    causes = (f"; {self._urls[i]}: {error}" for i, error in failures.items())
                    raise Timeout("no node gave a good answer in time" + "".join(causes))
                try:
                    answer = question(
                        Node(self._http, self._urls[index], min(deadline, now + patience_s))
                    )
                except NodeError as error:
                    failures[index] = error
                except Invalid as error:
                    failures[index] = NodeError("bad_answer", str(error))
                else:
                    self._first = index
                    return answer
            # The first node may be what led the caller astray, as with an old height.
            self._first = (first + 1) % count
            self._raise_if_refused(list(failures.values()))
            time.sleep(max(0, min(pause_s, deadline - time.monotonic())))
            patience_s, pause_s = patience_s * 1.5, min(pause_s * 2, MAX_RETRY_PAUSE_S)

    def _raise_if_refused(self, failures: list[NodeError]) -> None:
        lasting = [error for error in failures if error.code in _LASTING_CODES]
        if 2 * len(lasting) > len(self._urls):
            counts = Counter(error.code for error in lasting)
            raise max(lasting, key=lambda error: counts[error.code])
