"""A proxy before a real node that spoils one kind of answer."""

import re
import threading
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

FAULTS = ("delay", "replay", "shorten", "alter", "empty")
# It never ends, so a fault takes what comes first.
_STREAM = "GET /v1/commits"


class Spoiler(ThreadingHTTPServer):
    """Once `fault` is set, it spoils each answer of the kind `route`.

    One that stands `behind` another is slower, so that a client asks the other too.
    """

    request_queue_size = 256

    def __init__(self, upstream, behind=None):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url, self.upstream = f"http://127.0.0.1:{self.server_port}", upstream
        self.behind, self.route, self.fault = behind, None, None
        self.earlier, self.has_spoiled, self.is_over = {}, threading.Event(), threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *exception):
        self.is_over.set()
        self.shutdown()
        super().__exit__(*exception)

    def handle_error(self, *_):
        """Clients hang up on answers that they no longer need."""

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
        elif body:
            # JSON stays well formed if a digit becomes another.
            digit = re.compile(b"[2-9]").search(body, len(body) // 2)
            at = digit.start() if digit and "json" in kind else len(body) // 2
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
            self.send_response(answer[0])
            self.send_header("Content-Type", answer[1])
            self.end_headers()
            self.wfile.write(answer[2])
            while not (is_spoiled or server.is_over.is_set()) and (more := given.read1()):
                self.wfile.write(more)

    def do_POST(self):
        self.do_GET()
