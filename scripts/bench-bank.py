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
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from tempfile import TemporaryDirectory

from localnet import TRANSACTION, Gateway, Localnet, pacs_008, scratch_network

ROWS_A_FILE = 500_000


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


def pay(net: Localnet, *options: str, sender: str = "bank", **environment: str) -> None:
    net.run("transfer", *fresh(sender), *options, **environment)


def fresh(sender: str = "bank") -> list[str]:
    return [f"--from={sender}", "--to=test:1", "--amount=1", f"--reference={uuid.uuid4()}"]


def after_orders(net: Localnet, count: int) -> None:
    """A cold start has a wallet with nothing but its keys, on a machine that remembers nothing."""

    def cold_start() -> None:
        with TemporaryDirectory() as bare:
            copy = ["cp", "-a", "bank/keys", "bank/account.json", bare]
            subprocess.run(copy, cwd=net.directory, check=True)
            pay(net, sender=bare, XDG_STATE_HOME=f"{bare}/state")

    def draft() -> None:
        net.run("payment", "draft", *fresh(), "--out=draft.json")
        net.run("payment", "sign", "draft.json", "--from=bank", "--offline", "--out=draft.json")

    def measure(made: int) -> None:
        for name, job in (
            ("payment", partial(pay, net)),
            ("cold start", cold_start),
            ("draft", draft),
        ):
            report(f"{name} after {made} orders", job, 10)

    measure(0)
    shop = net.run("account", "show", "test:1")["id"]
    for first in range(0, count, ROWS_A_FILE):
        numbers = range(first, min(count, first + ROWS_A_FILE))
        (net.directory / "rows.csv").write_text(
            "to,amount,reference\n" + "".join(f"{shop},1,PAY-{it}\n" for it in numbers)
        )
        net.run("pay", "rows.csv", "--from=bank")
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


def beside_a_liar(net: Localnet) -> None:
    for lie in ("is honest", "forges", "denies all", "is silent"):
        server = ThreadingHTTPServer(("127.0.0.1", 0), Liar)
        LIES[server] = lie, net.urls[0]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        named = ",".join([f"http://127.0.0.1:{server.server_port}", *net.urls[1:]])
        report(f"payment if one node {lie}", partial(pay, net, f"--node={named}"), 20)


def message(count: int, transaction: str = TRANSACTION) -> bytes:
    uetrs = (f"<UETR>{uuid.uuid4()}" for _ in range(count))
    return pacs_008(re.sub("<UETR>[^<]*", it, transaction) for it in uetrs)


def messages(net: Localnet, port: int) -> None:
    def transfer(texts: list[bytes], count: int) -> None:
        if gateway.call("/v1/iso20022", texts.pop()).count(b">ACSC<") != count:
            raise SystemExit("a transaction was not paid")

    def statement(path: str, count: int) -> None:
        if gateway.call(path).count(b"<Ntry>") != count:
            raise SystemExit("the statement lacks an entry")

    with net.gateway(port) as gateway:
        for count in (1, 100, 10_000):
            first = net.run("account", "show", "bank")["height"] + 1
            texts = [*map(message, [count] * 9)]
            name = f"pacs.008 of {count} transactions, {len(texts[0])} bytes"
            report(name, partial(transfer, texts, count), len(texts))
            path = f"/v1/statement?from={first}"
            name = f"camt.053 of {9 * count} entries, {len(gateway.call(path))} bytes"
            report(name, partial(statement, path, 9 * count), 5)


def between_banks(net: Localnet, port: int) -> None:
    """The payer's bank sends one pacs.008. The other reads its inbox, and accepts what is there."""
    token = (net.directory / "net/token").read_text().strip()
    payer, payee = Gateway(port, token, 0), Gateway(port + 1, token, 0)

    def accept(count: int, cursor: str, listed: list[float]) -> None:
        start, answers = time.monotonic(), []
        while count:
            page = json.loads(payee.call(f"/v1/iso20022/inbox?cursor={cursor}&wait=30"))
            ids = [it["id"] for it in page["messages"] if it["kind"] == "pacs.008"]
            count, cursor, last = count - len(ids), page["cursor"], time.monotonic()
            if ids:
                answers.append(pool.submit(payee.call, "/v1/iso20022", acceptance(ids)))
        listed.append((last - start) * 1000)
        for answer in answers:
            answer.result()

    def transfer(texts: list[bytes], count: int, listed: list[float]) -> None:
        cursor = json.loads(payee.call("/v1/iso20022/inbox?cursor=now"))["cursor"]
        accepting = pool.submit(accept, count, cursor, listed)
        if payer.call("/v1/iso20022", texts.pop()).count(b">ACSC<") != count:
            raise SystemExit("a transaction was not paid")
        accepting.result()

    one = TRANSACTION.replace("AAAADEFF", "BANKDE00").replace("BBBBFRPP", "BANKDE01")
    one = one.replace("12.50", "0.01")
    with ThreadPoolExecutor() as pool:
        for count in (1, 100, 10_000):
            texts, listed = [message(count, one) for _ in range(5)], list[float]()
            job = partial(transfer, texts, count, listed)
            report(f"pacs.008 of {count} credit transfers", job, len(texts))
            print(f"all in the inbox: median {statistics.median(listed):.0f} ms", flush=True)


def acceptance(ids: list[str]) -> bytes:
    each = "".join(
        f"<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>{it}</OrgnlMsgId>"
        "<OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf><TxSts>ACCP</TxSts></TxInfAndSts>"
        for it in ids
    )
    return (
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10'><FIToFIPmtStsRpt><GrpHdr>"
        f"<MsgId>{uuid.uuid4().hex}</MsgId><CreDtTm>{time.strftime('%FT%T')}</CreDtTm></GrpHdr>"
        f"{each}</FIToFIPmtStsRpt></Document>"
    ).encode()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", choices=["orders", "liar", "iso20022", "inbox"])
    parser.add_argument("--orders", type=int, default=1_000_000, help="how many earlier ones")
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--port", type=int, default=7650, help="the gateway's")
    args = parser.parse_args()
    shape = [f"--validators={args.validators}"]
    if args.job == "inbox":
        banks = ["--banks=2", f"--gateway-port={args.port}"]
        with scratch_network(*shape, *banks, is_made_by_up=True) as net:
            return between_banks(net, args.port)
    with scratch_network(*shape) as net:
        net.run("account", "new", "bank", "--suite=lattice")
        net.run("account", "open", "bank", "--from=test:0", "--amount=900000000")
        jobs: dict[str, Callable[[], None]] = {
            "orders": partial(after_orders, net, args.orders),
            "liar": partial(beside_a_liar, net),
            "iso20022": partial(messages, net, args.port),
        }
        jobs[args.job]()


if __name__ == "__main__":
    main()
