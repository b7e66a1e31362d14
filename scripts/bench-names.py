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
import signal
import subprocess
import sys
import time
import urllib.request
import uuid
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from multiprocessing import Process
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
TRANSFER = (REPOSITORY / "crates/iso20022/tests/iso20022/transfer.xml").read_text()
HEAD, ONE, TAIL = re.split("(<CdtTrfTxInf>.*</CdtTrfTxInf>)", TRANSFER, flags=re.DOTALL)
ONE = ONE.replace("12.50", "0.01")
UETR = "<UETR>3f2b8c1e-7a45-4d09-9b6e-000000000001</UETR>"
# What stands before a JSON payment's own part of its reference.
PREFIXES = {"uuid": "", "slash": "inv/", "bic": "AAAADEFFXXX/"}
KINDS = [*PREFIXES, "uetr", "txid"]
CALLERS, PATIENCE_S, SLOW_S = 2, 40, 0.4


@dataclass(frozen=True)
class Load:
    port: int
    token: str
    receiver: str
    kind: str
    per_message: int
    is_dated: bool

    def request(self) -> bytes:
        if self.kind in PREFIXES:
            name = PREFIXES[self.kind] + os.urandom(16).hex()
            fields: dict[str, object] = {"reference": name, "to": self.receiver, "amount": "1"}
            fields |= {"created": int(time.time() * 1000)} if self.is_dated else {}
            path, body = "payments", json.dumps(fields)
        else:
            head = HEAD.replace("<NbOfTxs>1<", f"<NbOfTxs>{self.per_message}<")
            each = (self._transaction() for _ in range(self.per_message))
            path, body = "iso20022", head + "".join(each) + TAIL
        data = body.encode()
        head = (
            f"POST /v1/{path} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {self.token}\r\n"
        )
        return f"{head}Content-Length: {len(data)}\r\n\r\n".encode() + data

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
            self.answer = b""
            self.idle.append(self)


async def call(load: Load, rate: float, seconds: float) -> list[tuple[float, str, int]]:
    """Each answer's wait, its status, and how many payments it says are paid."""
    loop, idle, ends = asyncio.get_running_loop(), list[Link](), list[tuple[float, str, int]]()
    requests = [load.request() for _ in range(int(rate * seconds))]

    async def connect() -> Link:
        return (await loop.create_connection(lambda: Link(idle, ends), "127.0.0.1", load.port))[1]

    idle += [await connect() for _ in range(int(rate * 1.6))]
    start = time.time()
    for number, request in enumerate(requests):
        if (due := start + number / rate) > time.time() or number % 16 == 0:
            await asyncio.sleep(due - time.time())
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


def keyturn(words: str, program: str = "keyturn") -> Any:
    done = subprocess.run([program, "--json", *words.split()], capture_output=True, check=False)
    if done.returncode:
        raise SystemExit(f"{words}: {done.stdout.decode():.500}")
    return json.loads(done.stdout)


@contextmanager
def running(command: str) -> Iterator[subprocess.Popen[bytes]]:
    with open("log", "a") as log, subprocess.Popen(command.split(), stdout=log, stderr=log) as it:
        try:
            yield it
        finally:
            it.kill()


def proxy(stack: ExitStack, node: str, port: int) -> str:
    """Starts deploy/nginx.conf before `node`, and gives its URL."""

    def openssl(words: str) -> str:
        return subprocess.check_output(["openssl", *words.split()], stderr=subprocess.PIPE).decode()

    new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    openssl(f"{new} -subj /CN=ca -keyout ca.key -out ca.pem")
    openssl(
        f"{new} -subj /CN=node -CA ca.pem -CAkey ca.key -keyout key.pem -out certificate.pem "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    )
    os.environ["SSL_CERT_FILE"] = os.path.abspath("ca.pem")
    Path("users").write_text("bank:" + openssl("passwd -apr1 sesame"))
    site = (REPOSITORY / "deploy/nginx.conf").read_text().replace("/etc/keyturn/proxy", os.getcwd())
    site = site.replace("127.0.0.1:7601", node.removeprefix("http://").rstrip("/"))
    site = site.replace("listen 443", f"listen 127.0.0.1:{port}")
    parts = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    places = "".join(f"{it}_temp_path {it};" for it in parts)
    Path("nginx.conf").write_text(
        f"daemon off; master_process off; pid pid; events {{}} http {{ access_log off; {places}\n{site}}}"
    )
    stack.enter_context(running(f"nginx -p {os.getcwd()} -c nginx.conf -e nginx.log"))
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


def start_network(args: argparse.Namespace, stack: ExitStack) -> list[str]:
    """Gives the URLs by which the gateway reaches it. Its epochs are too short to limit an account."""
    stack.callback(keyturn, "localnet down --dir net")
    shape = f"--validators {args.validators} --accounts 4 --base-port {args.base_port}"
    version, program = (5, os.environ["KEYTURN_RELEASE_0_4"]) if args.upgraded else (6, "keyturn")
    keyturn(f"localnet up --dir net {shape} --protocol-version {version}", program)
    nodes = [it["api"] for it in json.loads(Path("net/network.json").read_text())["validators"]]
    if args.upgraded:
        proposal = keyturn("schedule propose --home net/node0 --protocol-version 6")["proposal"]
        for node in range(1, args.validators):
            keyturn(f"schedule approve --home net/node{node} --proposal {proposal}")
        keyturn(f"schedule wait --node {nodes[0]} --proposal {proposal}")
        keyturn("localnet down --dir net")
        keyturn("localnet up --dir net")
    if args.slow_node:
        (relay := Process(target=relay_slowly, args=(nodes[0], args.base_port + 92))).start()
        stack.callback(relay.kill)
        nodes[0] = f"http://127.0.0.1:{args.base_port + 92}"
    return [proxy(stack, nodes[-1], args.base_port + 91)] if args.proxy else nodes


def processor_s(pid: int) -> float:
    ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def measure(args: argparse.Namespace, load: Load, gateway: int) -> None:
    size = 1 if load.kind in PREFIXES else load.per_message
    balance, busy = int(keyturn("account show test:1")["balance"]), processor_s(gateway)
    with ProcessPoolExecutor(CALLERS) as pool:
        share = (load, args.rate / size / CALLERS, args.seconds)
        calls = [pool.submit(run_caller, *share) for _ in range(CALLERS)]
        ends = sorted(end for it in calls for end in it.result())
    moved, paid = (
        int(keyturn("account show test:1")["balance"]) - balance,
        sum(it[2] for it in ends),
    )
    p50, p99 = (ends[int(len(ends) * it)][0] for it in (0.5, 0.99))
    print(
        f"{load.kind:5} {paid} of {len(ends) * size} paid, {moved} moved; p50 {p50:.2f} s, p99 {p99:.2f} s; "
        f"{(processor_s(gateway) - busy) / args.seconds:.1f} cores; {dict(Counter(it[1] for it in ends))}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--rate", type=int, default=10_000, help="payments a second")
    parser.add_argument("--seconds", type=float, default=15, help="for each kind")
    parser.add_argument("--per-message", type=int, default=1, help="transactions in a pacs.008")
    parser.add_argument("--validators", type=int, default=4)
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
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with TemporaryDirectory() as scratch, ExitStack() as stack:
        os.chdir(scratch)
        os.environ.update(XDG_STATE_HOME=scratch, KEYTURN_NETWORK="net/network.json")
        nodes, port = ",".join(start_network(args, stack)), args.base_port + 90
        keyturn(f"account new bank --suite classical {'--dated' * args.dated}")
        keyturn("account open bank --from test:0 --amount 900000000")
        keyturn("member key --from bank --no-publish")
        receiver = keyturn("account show test:1")["id"]
        Path("agents.csv").write_text(f"agent,account\nBBBBFRPP,{receiver}\n")
        options = (
            f"--listen 127.0.0.1:{port} --token-file token --currency EUR --directory agents.csv"
        )
        gateway = stack.enter_context(
            running(f"keyturn gateway --from bank {options} --node {nodes}")
        )
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while True:
            if gateway.poll() is not None:
                raise SystemExit(Path("log").read_text())
            time.sleep(0.5)
            with suppress(OSError), direct.open(f"http://127.0.0.1:{port}/readyz"):
                break
        token = Path("token").read_text().strip()
        for kind in args.kinds:
            measure(
                args, Load(port, token, receiver, kind, args.per_message, args.dated), gateway.pid
            )
        if args.proxy:
            print(f"the proxy refused {Path('nginx.log').read_text().count('limiting')} requests")


if __name__ == "__main__":
    main()
