#!/usr/bin/env python3
"""Times one gateway under each kind of reference, on a test network of its own.

Callers send at a steady rate whatever the answers are, and each wait counts from when its request was
due. It uses the `keyturn` on the path, and for --proxy also nginx and openssl.
"""

import argparse
import asyncio
import json
import os
import re
import subprocess
import time
import uuid
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from multiprocessing import Process
from pathlib import Path
from typing import Any

from localnet import (
    RELEASE,
    REPOSITORY,
    TRANSACTION,
    Gateway,
    Localnet,
    cpu_s,
    pacs_008,
    scratch_network,
)

ONE = TRANSACTION.replace("12.50", "0.01")
UETR = "<UETR>3f2b8c1e-7a45-4d09-9b6e-000000000001</UETR>"
# What stands before a JSON payment's own part of its reference.
PREFIXES = {"uuid": "", "slash": "inv/", "bic": "AAAADEFFXXX/"}
KINDS = [*PREFIXES, "uetr", "txid"]
CALLERS, PATIENCE_S, SLOW_S = 2, 40, 0.4


@dataclass(frozen=True)
class Load:
    gateway: Gateway
    receiver: str
    kind: str
    per_message: int
    is_dated: bool

    def request(self) -> bytes:
        if self.kind in PREFIXES:
            name = PREFIXES[self.kind] + os.urandom(16).hex()
            fields: dict[str, object] = {"reference": name, "to": self.receiver, "amount": "1"}
            fields |= {"created": int(time.time() * 1000)} if self.is_dated else {}
            path, body = "payments", json.dumps(fields).encode()
        else:
            path, body = "iso20022", pacs_008(self._transaction() for _ in range(self.per_message))
        head = f"POST /v1/{path} HTTP/1.1\r\nHost: gateway\r\nContent-Length: {len(body)}\r\n"
        return f"{head}Authorization: Bearer {self.gateway.token}\r\n\r\n".encode() + body

    def _transaction(self) -> str:
        if self.kind == "uetr":
            return ONE.replace(UETR, f"<UETR>{uuid.uuid4()}</UETR>")
        return ONE.replace(UETR, "").replace("TX-1", os.urandom(16).hex())


class Link(asyncio.Protocol):
    """One connection, which has one request under way at a time."""

    def __init__(self, idle: list["Link"], ends: list[tuple[float, str, int]]) -> None:
        self.idle, self.ends, self.due, self.answer = idle, ends, 0.0, b""

    def connection_made(self, transport: Any) -> None:
        self.transport = transport

    def connection_lost(self, _: Exception | None) -> None:
        if self.due:
            self.ends.append((float("inf"), "closed", 0))

    def data_received(self, data: bytes) -> None:
        self.answer += data
        head, _, body = self.answer.partition(b"\r\n\r\n")
        if (
            body
            and (size := re.search(rb"content-length: (\d+)", head))
            and len(body) >= int(size[1])
        ):
            paid = body.count(b">ACSC<") + body.count(b'"outcome":"settled"')
            self.ends.append((time.time() - self.due, head[9:12].decode(), paid))
            self.due, self.answer = 0.0, b""
            self.idle.append(self)


async def call(load: Load, rate: float, seconds: float) -> list[tuple[float, str, int]]:
    """Each answer's wait, its status, and how many payments it says are paid."""
    loop, idle, ends = asyncio.get_running_loop(), list[Link](), list[tuple[float, str, int]]()
    requests = [load.request() for _ in range(int(rate * seconds))]

    async def connect() -> Link:
        port = load.gateway.port
        return (await loop.create_connection(lambda: Link(idle, ends), "127.0.0.1", port))[1]

    idle += [await connect() for _ in range(int(rate * 1.6))]
    start = time.time()
    for number, request in enumerate(requests):
        if (due := start + number / rate) > time.time() or number % 16 == 0:
            await asyncio.sleep(due - time.time())
        while idle and idle[-1].transport.is_closing():
            idle.pop()
        link = idle.pop() if idle else await connect()
        link.due = due
        link.transport.write(request)
    while len(ends) < len(requests) and time.time() < start + seconds + PATIENCE_S:
        await asyncio.sleep(0.1)
    for link in idle:
        link.transport.abort()
    return ends + [(float("inf"), "none", 0)] * (len(requests) - len(ends))


def run_caller(load: Load, rate: float, seconds: float) -> list[tuple[float, str, int]]:
    return asyncio.run(call(load, rate, seconds))


def proxy(stack: ExitStack, net: Localnet, node: str, port: int) -> str:
    """Starts deploy/nginx.conf before `node`, and gives its URL."""

    def openssl(words: str) -> str:
        command = ["openssl", *words.split()]
        return subprocess.check_output(command, cwd=here, stderr=subprocess.PIPE).decode()

    here = net.directory
    new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    openssl(f"{new} -subj /CN=ca -keyout ca.key -out ca.pem")
    openssl(
        f"{new} -subj /CN=node -CA ca.pem -CAkey ca.key -keyout key.pem -out certificate.pem "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    )
    (here / "users").write_text("bank:" + openssl("passwd -apr1 sesame"))
    site = (REPOSITORY / "deploy/nginx.conf").read_text().replace("/etc/keyturn/proxy", str(here))
    site = site.replace("127.0.0.1:7601", node.removeprefix("http://").rstrip("/"))
    site = site.replace("listen 443", f"listen 127.0.0.1:{port}")
    parts = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    places = "".join(f"{it}_temp_path {it};" for it in parts)
    (here / "nginx.conf").write_text(
        f"daemon off; master_process off; pid pid; events {{}} http {{ access_log off; {places}\n{site}}}"
    )
    stack.enter_context(net.beside("nginx", "-p", here, "-c", "nginx.conf", "-e", "nginx.log"))
    return f"https://bank:sesame@127.0.0.1:{port}"


def relay_slowly(node: str, port: int) -> None:
    """Passes all bytes on late, in both directions."""

    async def pour(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        def write(data: bytes) -> None:
            if not writer.is_closing():
                writer.write(data)

        later = asyncio.get_running_loop().call_later
        with suppress(OSError):
            while data := await reader.read(1 << 20):
                later(SLOW_S, write, data)
        later(SLOW_S, writer.close)

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far = await asyncio.open_connection("127.0.0.1", int(node.rstrip("/").rpartition(":")[2]))
        await asyncio.gather(pour(reader, far[1]), pour(far[0], writer))

    async def listen() -> None:
        await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()

    asyncio.run(listen())


def ways_to(net: Localnet, args: argparse.Namespace, stack: ExitStack) -> list[str]:
    """The URLs by which the gateway reaches it."""
    nodes = [*net.urls]
    if args.slow_node:
        (relay := Process(target=relay_slowly, args=(nodes[0], args.base_port + 92))).start()
        stack.callback(relay.kill)
        nodes[0] = f"http://127.0.0.1:{args.base_port + 92}"
    return [proxy(stack, net, nodes[-1], args.base_port + 91)] if args.proxy else nodes


def measure(args: argparse.Namespace, net: Localnet, load: Load) -> None:
    def received() -> int:
        return int(net.run("account", "show", "test:1")["balance"])

    size, process = (
        1 if load.kind in PREFIXES else load.per_message,
        Path(f"/proc/{load.gateway.pid}"),
    )
    balance, busy = received(), cpu_s(process)
    with ProcessPoolExecutor(CALLERS) as pool:
        share = (load, args.rate / size / CALLERS, args.seconds)
        calls = [pool.submit(run_caller, *share) for _ in range(CALLERS)]
        ends = sorted(end for it in calls for end in it.result())
    moved, paid = received() - balance, sum(it[2] for it in ends)
    p50, p99 = (ends[int(len(ends) * it)][0] for it in (0.5, 0.99))
    print(
        f"{load.kind:5} {paid} of {len(ends) * size} paid, {moved} moved; p50 {p50:.2f} s, p99 {p99:.2f} s; "
        f"{(cpu_s(process) - busy) / max(paid, 1) * 1e6:.0f} µs each; {dict(Counter(it[1] for it in ends))}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--rate", type=int, default=10_000, help="payments a second")
    parser.add_argument("--seconds", type=float, default=15, help="for each kind")
    parser.add_argument("--per-message", type=int, default=1, help="transactions in a pacs.008")
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--protocol-version", type=int, default=6, help="unless it is --upgraded")
    parser.add_argument("--dated", action="store_true", help="pay from a dated account")
    parser.add_argument(
        "--upgraded",
        action="store_true",
        help="raise it from protocol version 5, with KEYTURN_RELEASE_0_4",
    )
    parser.add_argument("--slow-node", action="store_true", help="one answers 0.8 s late")
    parser.add_argument("--proxy", action="store_true", help="reach one node, through nginx")
    parser.add_argument("--base-port", type=int, default=7600, help="it takes 100 ports")
    args = parser.parse_args()
    if args.upgraded and not RELEASE:
        parser.error("--upgraded needs release 0.4.1, in KEYTURN_RELEASE_0_4")
    # Its epochs are too short to limit an account.
    version, binary = (5, str(RELEASE)) if args.upgraded else (args.protocol_version, "keyturn")
    shape = [f"--validators={args.validators}", "--accounts=4", f"--base-port={args.base_port}"]
    shape += [f"--protocol-version={version}"]
    with scratch_network(*shape, binary=binary) as net, ExitStack() as stack:
        if args.upgraded:
            net.hand_over("keyturn")
        nodes = "--node=" + ",".join(ways_to(net, args, stack))
        net.run("account", "new", "bank", "--suite=classical", *["--dated"] * args.dated)
        net.run("account", "open", "bank", "--from=test:0", "--amount=900000000")
        trust = {"SSL_CERT_FILE": "ca.pem"} if args.proxy else {}
        gateway = stack.enter_context(net.gateway(args.base_port + 90, nodes, **trust))
        receiver = net.run("account", "show", "test:1")["id"]
        for kind in args.kinds:
            measure(args, net, Load(gateway, receiver, kind, args.per_message, args.dated))
        if args.proxy:
            refused = (net.directory / "nginx.log").read_text().count("limiting")
            print(f"the proxy refused {refused} requests")


if __name__ == "__main__":
    main()
