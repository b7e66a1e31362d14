#!/usr/bin/env python3
"""Times a bank's jobs on a test network of its own, with the `keyturn` on the path."""

import argparse
import http.client
import json
import os
import re
import statistics
import subprocess
import threading
import time
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

TRANSFER = Path(__file__).resolve().parents[1] / "crates/iso20022/tests/iso20022/transfer.xml"
ROWS_A_FILE = 500_000


def keyturn(words: str, **environment: str) -> Any:
    command, settings = ["keyturn", "--json", *words.split()], os.environ | environment
    done = subprocess.run(command, capture_output=True, env=settings, check=False)
    if done.returncode:
        raise SystemExit(f"{words}: {done.stdout.decode():.500}")
    return json.loads(done.stdout)


def report(name: str, job: Callable[[], object], runs: int) -> None:
    waits = []
    for run in range(runs):
        # Each starts at another point between two blocks.
        time.sleep(0.5 * run / runs)
        start = time.monotonic()
        job()
        waits.append((time.monotonic() - start) * 1000)
    figures = f"median {statistics.median(waits):.0f} ms, most {max(waits):.0f} ms"
    print(f"{name}: {figures} in {runs} runs, at a load of {os.getloadavg()[0]:.0f}", flush=True)


def pay(options: str = "", **environment: str) -> None:
    keyturn(f"transfer --from bank --to test:1 {fresh()} {options}", **environment)


def fresh() -> str:
    return f"--amount 1 --reference {uuid.uuid4()}"


def after_orders(count: int) -> None:
    """A cold start has a wallet with nothing but its keys, on a machine that remembers nothing."""

    def cold_start() -> None:
        with TemporaryDirectory() as bare:
            subprocess.run(["cp", "-a", "bank/keys", "bank/account.json", bare], check=True)
            keyturn(f"transfer --from {bare} --to test:1 {fresh()}", XDG_STATE_HOME=f"{bare}/state")

    def draft() -> None:
        keyturn(f"payment draft --from bank --to test:1 {fresh()} --out draft.json")
        keyturn("payment sign draft.json --from bank --offline --out draft.json")

    def measure(made: int) -> None:
        for name, job in (("payment", pay), ("cold start", cold_start), ("draft", draft)):
            report(f"{name} after {made} orders", job, 10)

    measure(0)
    shop = keyturn("account show test:1")["id"]
    for first in range(0, count, ROWS_A_FILE):
        numbers = range(first, min(count, first + ROWS_A_FILE))
        Path("rows.csv").write_text(
            "to,amount,reference\n" + "".join(f"{shop},1,PAY-{it}\n" for it in numbers)
        )
        keyturn("pay rows.csv --from bank")
    measure(count)


class Liar(BaseHTTPRequestHandler):
    """Stands before a node, and tells the lie that its server has."""

    def do_GET(self) -> None:
        lie, node = LIES[self.server]
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if lie == "is silent":
            time.sleep(60)
        elif lie == "denies all":
            self.send_response(404)
            self.end_headers()
            self.wfile.write(b'{"error": {"code": "not_found", "message": "no"}}')
        else:
            upstream = http.client.HTTPConnection(node.removeprefix("http://").rstrip("/"))
            upstream.request(self.command, self.path, body, dict(self.headers))
            answer = upstream.getresponse()
            self.send_response(answer.status)
            self.send_header("Content-Type", answer.getheader("Content-Type", ""))
            self.end_headers()
            while part := bytearray(answer.read1()):
                part[len(part) // 2] ^= lie == "forges"
                self.wfile.write(part)

    do_POST = do_GET

    def handle(self) -> None:
        with suppress(OSError):
            super().handle()

    def log_message(self, *_: object) -> None: ...


LIES: dict[object, tuple[str, str]] = {}


def beside_a_liar() -> None:
    nodes = [it["api"] for it in json.loads(Path("net/network.json").read_text())["validators"]]
    for lie in ("is honest", "forges", "denies all", "is silent"):
        server = ThreadingHTTPServer(("127.0.0.1", 0), Liar)
        LIES[server] = lie, nodes[0]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        named = ",".join([f"http://127.0.0.1:{server.server_port}", *nodes[1:]])
        report(f"payment if one node {lie}", partial(pay, f"--node {named}"), 20)


@contextmanager
def gateway(port: int) -> Iterator[Callable[[str, bytes | None], bytes]]:
    def call(path: str, body: bytes | None) -> bytes:
        token = Path("token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Accept": "application/xml"}
        request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", body, headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            return bytes(answer.read())

    Path("agents.csv").write_text(
        f"agent,account\nBBBBFRPP,{keyturn('account show test:1')['id']}\n"
    )
    options = f"--listen 127.0.0.1:{port} --token-file token --currency EUR --directory agents.csv"
    with subprocess.Popen(["keyturn", "gateway", "--from", "bank", *options.split()]) as process:
        try:
            while process.poll() is None:
                time.sleep(0.2)
                with suppress(OSError):
                    call("/readyz", None)
                    break
            yield call
        finally:
            process.terminate()


def messages(port: int) -> None:
    head, one, tail = re.split(
        "(<CdtTrfTxInf>.*</CdtTrfTxInf>)", TRANSFER.read_text(), flags=re.DOTALL
    )

    def transfer(texts: list[bytes], count: int) -> None:
        if call("/v1/iso20022", texts.pop()).count(b">ACSC<") != count:
            raise SystemExit("a transaction was not paid")

    def statement(path: str, count: int) -> None:
        if call(path, None).count(b"<Ntry>") != count:
            raise SystemExit("the statement lacks an entry")

    def message(count: int) -> bytes:
        each = (re.sub("<UETR>[^<]*", f"<UETR>{uuid.uuid4()}", one) for _ in range(count))
        return (head.replace("<NbOfTxs>1<", f"<NbOfTxs>{count}<") + "".join(each) + tail).encode()

    with gateway(port) as call:
        for count in (1, 100, 10_000):
            first, texts = keyturn("account show bank")["height"] + 1, [*map(message, [count] * 9)]
            name = f"pacs.008 of {count} transactions, {len(texts[0])} bytes"
            report(name, partial(transfer, texts, count), len(texts))
            path = f"/v1/statement?from={first}"
            name = f"camt.053 of {9 * count} entries, {len(call(path, None))} bytes"
            report(name, partial(statement, path, 9 * count), 5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", choices=["orders", "liar", "iso20022"])
    parser.add_argument("--orders", type=int, default=1_000_000, help="how many earlier ones")
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--port", type=int, default=7650, help="the gateway's")
    args = parser.parse_args()
    with TemporaryDirectory() as scratch:
        os.chdir(scratch)
        os.environ.update(XDG_STATE_HOME=scratch, KEYTURN_NETWORK="net/network.json")
        try:
            keyturn(f"localnet up --dir net --validators {args.validators}")
            keyturn("account new bank --suite lattice")
            keyturn("member key --from bank --no-publish")
            keyturn("account open bank --from test:0 --amount 900000000")
            jobs: dict[str, Callable[[], None]] = {
                "orders": partial(after_orders, args.orders),
                "liar": beside_a_liar,
                "iso20022": partial(messages, args.port),
            }
            jobs[args.job]()
        finally:
            keyturn("localnet down --dir net")


if __name__ == "__main__":
    main()
