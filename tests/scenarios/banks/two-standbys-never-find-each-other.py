"""Standbys that take over together do not find each other, and the chain halts with a quorum up.

Promise: docs/signer.md: "If the active node is silent for 2 s, the standby takes over, and votes within about 5 s". The same page
admits that the chain can halt unless each standby's `peers` has several validators and their standbys.
Steps: two validators have a signer and a standby each. Each standby's `peers` has only its own validator's active node. Kill both
active nodes at once, just after a block that both standbys have.
Expected: blocks commit again.
Seen: both standbys vote, each says `no_link` of the other, and nothing commits. Four validators do the same. It does not happen
if a standby lists the other validators' active nodes, or if any active node lives.
--control lists the standbys in each other's `peers`.
"""

import shutil
import subprocess
import time

from net import BASE, CONTROL, KEYTURN, Setup, expect, main

N = 2


def story(net):
    net.init(N, "--block-ms", 500, "--epoch-blocks", 10, "--accounts", 100)
    for i in range(N):
        vault, old = net.dir / f"vault{i}", net.dir / f"old{i}"
        net.must("signer", "init", "--dir", vault, "--address", f"127.0.0.1:{BASE + 40 + i}")
        with open(net.dir / f"log-signer{i}", "a") as log:
            net.procs[f"signer{i}"] = subprocess.Popen(
                [KEYTURN, "signer", "--dir", vault], env=net.env, stdout=log, stderr=log
            )
        net.until("the signer", lambda i=i: "signing" in (net.dir / f"log-signer{i}").read_text())
        (net.home(i) / "keys").rename(old)
        shutil.copy(vault / "node.json", net.home(i) / "signer.json")
        net.env["KEYTURN_SIGNER_CREDENTIAL"] = str(vault / "operator.json")
        net.must("key", "import", "--home", net.home(i), *old.glob("*.key"))
        del net.env["KEYTURN_SIGNER_CREDENTIAL"]
    net.up()
    standbys = range(N, 2 * N)
    for i in standbys:
        net.home(i).mkdir()
        shutil.copy(net.home(i - N) / "signer.json", net.home(i))
        peers = ",".join(
            f"127.0.0.1:{BASE + 2 * it}" for it in [i - N, *standbys[: N * CONTROL]] if it != i
        )
        addresses = (
            "--peers",
            peers,
            "--p2p",
            f"127.0.0.1:{BASE + 2 * i}",
            "--api",
            f"127.0.0.1:{BASE + 2 * i + 1}",
        )
        net.must(
            "init",
            "--home",
            net.home(i),
            "--genesis",
            net.genesis,
            "--node",
            net.url(0),
            *addresses,
        )
        net.start(i)
    net.until("the standbys follow", lambda: all(net.get(i, "/readyz")[0] == 200 for i in standbys))
    net.blocks(30)
    tip = net.height() + 1
    net.until("a block", lambda: all(net.height(i) >= tip for i in standbys))
    net.kill(*range(N))
    began = time.time()
    try:
        net.until("", lambda: net.height(N) > tip + 4, 45)
        return print(f"five blocks in {time.time() - began:.0f} s")
    except Setup:
        missing = [
            it["reason"] for i in standbys for it in net.get(i, "/v1/network")[1].get("missing", [])
        ]
        expect("no_link" in missing, f"it has halted for another cause: {missing}")
        return f"no blocks for 45 s, though every validator has a running node: {missing}"


main(story)
