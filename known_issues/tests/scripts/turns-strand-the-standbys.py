"""Four validators, each with a signer and a standby whose peers are the three other first nodes. Two signers are paused for
14 s (PAUSE). In that halt the two healthy validators give way to their standbys, and the other two follow when the signers are back.
No standby knows another's address, so the halt goes on with everything up. --control: standbys also name each other."""

import os
import shutil
import signal
import subprocess
import time

from net import CONTROL, KEYTURN, main, say, until


def start_signer(net, i):
    with open(net.dir / f"vault{i}.log", "w") as log:
        p = net.procs[f"vault{i}"] = subprocess.Popen(
            [KEYTURN, "signer", "--dir", net.dir / f"vault{i}"], env=net.env, stdout=log, stderr=log
        )
    until(
        "the signer",
        lambda: p.poll() is not None or "signing" in (net.dir / f"vault{i}.log").read_text(),
        20,
    )
    return p.poll() is None


def to_signer(net, i):
    """docs/signer.md, "Move a running validator's keys"."""
    vault, old = net.dir / f"vault{i}", net.dir / f"old{i}"
    net.must("signer", "init", "--dir", vault, "--address", f"127.0.0.1:{net.base + 30 + i}")
    start_signer(net, i)
    (net.home(i) / "keys").rename(old)
    shutil.copy(vault / "node.json", net.home(i) / "signer.json")
    name = "KEYTURN_SIGNER_CREDENTIAL"
    net.env[name] = ":".join(filter(None, [net.env.get(name), str(vault / "operator.json")]))
    net.must("key", "import", "--home", net.home(i), *old.glob("*.key"))


def standby(net, j, i, peers):
    net.home(j).mkdir()
    shutil.copy(net.home(i) / "signer.json", net.home(j) / "signer.json")
    net.must(
        "init",
        "--home",
        net.home(j),
        "--genesis",
        net.genesis,
        "--node",
        net.url(i),
        "--peers",
        ",".join(map(net.p2p, peers)),
        "--p2p",
        net.p2p(j),
        "--api",
        net.api(j),
    )
    net.start(j)
    until(
        "the standby", lambda: net.status(j).get("standby") and net.status(j).get("caught_up"), 40
    )


def test(net):
    net.found([25] * 4, "--block-ms", 150)
    for i in range(4):
        to_signer(net, i)
    net.start(0, 1, 2, 3)
    net.voting(0, 1, 2, 3)
    for i in range(4):
        standby(net, 4 + i, i, [k for k in range(8 if CONTROL else 4) if k % 4 != i])
    top = lambda: max(map(net.height, range(8)))
    net.blocks(10)
    for how, seconds in ((signal.SIGSTOP, int(os.environ.get("PAUSE", "14"))), (signal.SIGCONT, 0)):
        for k in (1, 3):
            net.procs[f"vault{k}"].send_signal(how)
        time.sleep(seconds)
    began, height = time.time(), top()
    if until("blocks", lambda: top() > height + 1, 7, must=False):
        return say(
            f"blocks after {time.time() - began:.1f} s; voting:",
            [i for i in range(8) if net.status(i).get("voting")],
        )
    say(
        "served:",
        {i: net.status(i).get("reason") for i in range(8) if not net.status(i).get("standby")},
    )
    resumed = until("blocks", lambda: top() > height + 1, 70, must=False)
    return f"with every process up, no block for {time.time() - began:.0f} s" + (
        "" if resumed else " and more"
    )


main(test)
