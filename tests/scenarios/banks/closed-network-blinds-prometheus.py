"""With the defaults, Prometheus cannot scrape a node, calls it down, and misses every other alert.

Promise: deploy/prometheus.yml: the target is "A node's `admin` address if it has one, and else its `api`."
docs/reference/metrics.md: "Nodes, signers and gateways serve these metrics at `/metrics`". docs/operating.md: "Prometheus
has the configuration in `deploy/`". docs/runbook.md: KeyturnNodeDown means that "Prometheus has not reached the node".
Steps: a network is founded with the commands of docs/operating.md, which make it closed, and give no `admin`.
Prometheus runs with deploy/, and scrapes the node's `admin` address if `init` has written one, and else its `api`.
Expected: the scrape works, and no alert says that the node is down.
Seen: 401. KeyturnNodeDown pages for a node that votes, and no other rule has a series. The same happens to a running
network at `--close`, whose steps in the changelog do not name `admin`. Only the specification has the rule.
`--control` builds the genesis with `--open`.
"""

import re
import subprocess
import time

from net import BASE, CONTROL, KEYTURN, main
from watch import Prometheus


def story(net):
    net.must(
        "genesis",
        "descriptor",
        "--name",
        "clearing",
        "--home",
        "alder",
        "--operator",
        "alder",
        "--weight",
        10,
        "--out",
        "alder.json",
    )
    net.must("account", "new", "treasury")
    (net.dir / "accounts.csv").write_text("account,balance\ntreasury/account.json,1000\n")
    net.must(
        "genesis",
        "build",
        "--name",
        "clearing",
        "--accounts",
        "accounts.csv",
        "--out",
        "genesis.json",
        *["--open"] * CONTROL,
        "alder.json",
    )
    net.must(
        "init",
        "--home",
        "alder",
        "--genesis",
        "genesis.json",
        "--accounts",
        "accounts.csv",
        "--p2p",
        f"127.0.0.1:{BASE}",
        "--api",
        f"127.0.0.1:{BASE + 1}",
    )
    net.procs[0] = subprocess.Popen(
        [KEYTURN, "node", "--home", "alder"],
        cwd=net.dir,
        env=net.env,
        stderr=(net.dir / "log").open("w"),
    )
    net.until("it votes", lambda: net.status().get("voting"))
    admin = re.search(
        r'^admin = ".*:(\d+)"', (net.dir / "alder/config.toml").read_text(), re.MULTILINE
    )
    watch = Prometheus(net, int(admin[1]) if admin else BASE + 1)
    time.sleep(75)
    fired, series = watch.fired(), len(watch.query('{__name__=~"keyturn_.*"}'))
    print(
        "scrape:",
        [it["lastError"] for it in watch.get("targets")["activeTargets"]],
        "series:",
        series,
        "fired:",
        fired,
    )
    print(
        "the node votes:",
        net.status().get("voting"),
        "; its log names metrics:",
        "metrics" in (net.dir / "log").read_text(),
    )
    return (
        "KeyturnNodeDown" in fired
        and f"a healthy node is called down, and Prometheus has {series} of its series"
    )


main(story)
