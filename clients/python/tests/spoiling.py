"""A proxy before a real node that spoils one kind of answer."""

import json
import re
import threading
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

FAULTS = ("delay", "replay", "shorten", "alter", "empty")
# A node's codes with their statuses. The last two are pages of a proxy.
REFUSALS = {
    **dict.fromkeys(("malformed", "forged", "expired", "beyond_window", "unknown_sender"), 400),
    **dict.fromkeys(("refused", "frozen", "not_granted", "out_of_turn"), 400),
    **dict.fromkeys(("needs_version3", "needs_version4"), 400),
    "not_found": 404,
    "method_not_allowed": 405,
    "timeout": 408,
    "conflict": 409,
    "stale": 409,
    "pruned": 410,
    "too_large": 413,
    "busy": 429,
    "internal": 500,
    "catching_up": 503,
    "stalled": 503,
    "undecided": 504,
    "password": 401,
    "gateway": 502,
}
FURTHER_FAULTS = ("drip", "alter_first", "alter_last", "negate", *REFUSALS)
# It never ends, so a fault takes what comes first.
_STREAM = "GET /v1/commits"


class Spoiler(ThreadingHTTPServer):
    """Once `fault` is set, it spoils each answer of the kind `route`.

    One that stands `behind` another is slower, so that a client asks the other too.
    If it also `falters`, it is busy the first time that it is asked for what the other spoils.
    """

    request_queue_size = 256

    def __init__(self, upstream, behind=None, falters=False):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url, self.upstream = f"http://127.0.0.1:{self.server_port}", upstream
        self.behind, self.route, self.fault, self.falters = behind, None, None, falters
        self.earlier, self.has_spoiled, self.is_over = {}, threading.Event(), threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *exception):
        self.is_over.set()
        self.shutdown()
        super().__exit__(*exception)

    def handle_error(self, *_):
        """Clients hang up on answers that they no longer need."""

    def refusal(self, route):
        """The answer, if the request is not even passed on."""
        if self.falters and route == self.behind.route:
            code, self.falters = "busy", False
        elif route == self.route and self.fault in REFUSALS:
            code = self.fault
            self.has_spoiled.set()
        else:
            return None
        if code in ("password", "gateway"):
            return REFUSALS[code], "text/html", b"<html></html>"
        error = {"code": code, "message": "it says so"}
        return REFUSALS[code], "application/json", json.dumps({"error": error}).encode()

    def spoil(self, path, answer):
        status, kind, body = answer
        self.has_spoiled.set()
        if self.fault == "delay":
            self.is_over.wait()
        elif self.fault == "replay":
            earlier = self.earlier.get(self.route, {path: answer})
            return earlier.get(path) or next(iter(earlier.values()))
        elif self.fault == "empty":
            return 200, "application/json", b"{}"
        elif self.fault == "shorten":
            body = body[: len(body) // 2]
        elif self.fault == "negate":
            body = re.sub(
                b"true|false", lambda it: b"true" if it[0] == b"false" else b"false", body
            )
        elif self.fault == "alter_first" and "json" not in kind:
            body = b"\1" + body[1:]
        elif self.fault != "drip" and body:
            # JSON stays well formed if a digit becomes another.
            digits = [it.start() for it in re.finditer(b"[2-9]", body) if "json" in kind]
            start = {"alter_first": 0, "alter": len(body) // 2, "alter_last": len(body) - 1}
            later = (it for it in digits if it >= start[self.fault])
            at = next(later, digits[-1] if digits else start[self.fault])
            body = body[:at] + bytes([body[at] ^ 1]) + body[at + 1 :]
        return status, kind, body


class _Handler(BaseHTTPRequestHandler):
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def do_GET(self):
        server, path = self.server, self.path
        route = f"{self.command} {re.sub('/[0-9a-f]+(?=/|$)', '/*', path.partition('?')[0])}"
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {it: self.headers[it] for it in ("Accept", "Content-Type") if it in self.headers}
        if server.behind is not None:
            server.is_over.wait(0.03)
            server.behind.has_spoiled.wait(1.5 if route == server.behind.route else 0)
        if refusal := server.refusal(route):
            self._reply(*refusal)
            return
        link = HTTPConnection(server.upstream.removeprefix("http://"), timeout=300)
        with closing(link), suppress(OSError, HTTPException):
            link.request(self.command, path, sent or None, headers)
            given = link.getresponse()
            body = given.read1() if route == _STREAM else given.read()
            answer = given.status, given.getheader("Content-Type", "text/plain"), body
            if is_spoiled := server.fault and route == server.route:
                answer = server.spoil(path, answer)
            else:
                server.earlier.setdefault(route, {}).setdefault(path, answer)
            if is_spoiled and server.fault == "drip":
                self._reply(*answer[:2], b"")
                while not server.is_over.wait(0.2):
                    self.wfile.write(body[:1] or b" ")
                    body = body[1:]
                return
            self._reply(*answer)
            while not (is_spoiled or server.is_over.is_set()) and (more := given.read1()):
                self.wfile.write(more)

    def _reply(self, status, kind, body):
        self.send_response(status)
        self.send_header("Content-Type", kind)
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        self.do_GET()
