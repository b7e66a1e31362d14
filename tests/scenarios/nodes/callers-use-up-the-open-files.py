"""At a low limit on open files, which the node accepts, plain callers make it exit.

Promise: docs/api.md, "Limits": connections are taken "within the limit on open files". SECURITY.md counts "a way for one
peer or client to stop a node". The node itself names 120 as the limit that four validators need.

Steps: four validators with `workers = 4` and an archive run with a hard limit of 120 open files. After some payments, 300
callers ask node 0 for old blocks and transfers, and 30 call its `p2p` port and say nothing.

Expected: the node refuses to start with that limit, or closes connections, and keeps running.
Seen: it exits with "Too many open files".

--control sets the limit to 256.
"""

import os
import random
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

from net import BASE, CONTROL, KEYTURN, main
from raw import request, tail, time


def story(net):
    net.init(
        4,
        "--accounts",
        20,
        "--epoch-blocks",
        10,
        "--block-ms",
        100,
        "--archive",
        net.dir / "archive",
        "--workers",
        4,
    )
    for i in range(4):
        with open(net.dir / f"log{i}", "a") as log:
            command = [
                "prlimit",
                f"--nofile={256 if CONTROL else 120}",
                KEYTURN,
                "node",
                "--home",
                net.home(i),
            ]
            net.procs[i] = subprocess.Popen(command, env=net.env, stdout=log, stderr=log)
    time.sleep(2)
    if net.procs[0].poll() is not None and "limit on open files" in tail(net, 0):
        return None
    net.voting(0, 1, 2, 3)
    net.must("load", *net.network, "--rate", 30_000, "--bulk", 256, "--seconds", 15)
    print(
        "before any caller, the node has",
        len(os.listdir(f"/proc/{net.procs[0].pid}/fd")),
        "open files",
    )
    top, until, account = net.height(), time.time() + 40, net.account("test:5")

    def call(k):
        while time.time() < until and net.procs[0].poll() is None:
            height = random.randrange(1, top)
            if k < 30:
                try:
                    with socket.create_connection(
                        ("127.0.0.1", BASE), source_address=(f"127.0.2.{k + 1}", 0)
                    ):
                        time.sleep(2)
                except OSError:
                    pass
            else:
                paths = (
                    f"/v1/accounts/{account}/references/{os.urandom(16).hex()}",
                    f"/v1/blocks/{height}/evidence",
                    f"/v1/archive/bodies?from={height}&to={height}",
                    f"/v1/transfers/{height + 1000:016x}{'0' * 48}",
                )
                request(0, "GET", random.choice(paths))
                time.sleep(0.2)

    with ThreadPoolExecutor(330) as pool:
        list(pool.map(call, range(330)))
    if net.procs[0].poll() is not None:
        return f"the node exited: {tail(net, 0, 1)}"


main(story)
