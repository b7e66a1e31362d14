"""A follower takes more transfers than it can pass on, falls behind the chain, and answers 503 to every client.

Four validators at default settings, and a follower with one peer, on loopback. One client sends it 1,000 lattice transfers a
second for 30 s. Another reads a balance. --control sends the same load to the follower's peer.
--large: two validators with blocks of 64 MiB and one burst. The peer closes the link, since a `Forward` is over 4 MiB."""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from ktnet import KEYTURN, Net, SetupFailed, get, main

LARGE = "--large" in sys.argv
COUNT = 2 if LARGE else 4


def trial(control):
    with Net(
        COUNT,
        "--accounts",
        2000,
        "--epoch-blocks",
        7200,
        "--max-block-bytes",
        (64 if LARGE else 32) << 20,
        log="info,keyturn_node::mesh=debug",
    ) as net:
        os.mkdir(net.home(COUNT))
        shutil.copy(f"{net.dir}/genesis.json", net.home(COUNT))
        port = net.base + 2 * COUNT
        Path(f"{net.home(COUNT)}/config.toml").write_text(
            f'p2p = "127.0.0.1:{port}"\napi = "127.0.0.1:{port + 1}"\npeers = ["127.0.0.1:{net.base}"]\nworkers = 1\n'
        )
        net.start(*range(COUNT))
        net.await_voting()
        net.start(COUNT)
        time.sleep(3)
        shown = subprocess.run(
            [KEYTURN, "account", "show", "test:1999", "--network", net.network, "--json"],
            capture_output=True,
            check=True,
            env={**os.environ, "XDG_STATE_HOME": net.root},
        )
        account, network = json.loads(shown.stdout)["id"], json.loads(Path(net.network).read_text())
        for validator in network["validators"]:
            validator["api"] = net.api(0 if control else COUNT)
        Path(net.network).write_text(json.dumps(network))
        rates, seconds = ("20,9000,5", "3,2,20") if LARGE else ("20,1000", "3,30")
        load = net.load(
            "--rate",
            rates,
            "--seconds",
            seconds,
            "--suite",
            "lattice",
            "--accounts",
            100,
            "--timeout",
            60,
        )
        lag, reads, refused, end = 0, 0, 0, time.time() + 120
        while load.poll() is None and time.time() < end:
            time.sleep(0.25)
            lag = max(lag, net.status(0).get("height", 0) - net.status(COUNT).get("height", 0))
            answer = get(f"{net.api(COUNT)}/v1/accounts/{account}", 5) or {}
            reads, refused = (
                reads + 1,
                refused + (answer.get("error", {}).get("code") in ("catching_up", "stalled")),
            )
        result = json.loads(net.text("load.out"))
        busy = sum(
            n
            for name, n in net.metrics(COUNT).items()
            if name.startswith("http_responses") and "429" in name
        )
        net.say(
            {key: result.get(key) for key in ("settled", "unanswered", "resent", "p99_ms")},
            f"; 429s: {busy}",
        )
        net.say(
            f"the follower was up to {lag} blocks behind, and refused {refused} of {reads} reads"
        )
        closed = [
            line
            for line in net.text("node0.log").splitlines()
            if "Guest" in line and "cause" in line
        ]
        net.say(closed[:2])
        if net.crashed() or not result.get("settled"):
            raise SetupFailed(result)
        return (
            lag > 4
            and refused
            and f"one client's load put the follower {lag} blocks behind; {refused} of another's {reads} reads got 503"
        )


main(trial)
