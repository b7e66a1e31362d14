"""A follower whose clock is fast reports that no block has committed for that long, while it commits ten a second.

Promise: docs/reference/metrics.md: `keyturn_last_commit_age_seconds` is "The time since the last commit". deploy/alerts.yml pages
with KeyturnNoCommits once that is over 15 on a node that has caught up.
Steps: start a follower whose clock is ten minutes fast. Once it has caught up, read its /metrics three times.
Expected: an age of under a second or so.
Seen: 600 s each time, while its height rises. That lasts until the process is as old as its clock is fast.
--control leaves the clock right.
"""

import re

from clocks import Clock
from net import BASE, CONTROL, main


def story(net):
    net.init(1, "--block-ms", 100, "--accounts", 100)
    net.up()
    addresses = (
        "--peers",
        f"127.0.0.1:{BASE}",
        "--p2p",
        f"127.0.0.1:{BASE + 2}",
        "--api",
        f"127.0.0.1:{BASE + 3}",
    )
    net.must("init", "--home", net.home(1), "--genesis", net.genesis, *addresses)
    Clock(net, "follower", 0 if CONTROL else 600).start_node(1)
    net.until("the follower is ready", lambda: net.get(1, "/readyz")[0] == 200)
    ages = []
    for _ in range(3):
        net.blocks(20, 1)
        found = dict(
            re.findall(
                r"^keyturn_(last_commit_age_seconds|caught_up|halted) (\S+)",
                net.get(1, "/metrics")[1].decode(),
                re.MULTILINE,
            )
        )
        print(net.height(1), found)
        ages.append(float(found["last_commit_age_seconds"]))
    return min(ages) > 15 and f"the follower says that it has seen no commit for {min(ages):.0f} s"


main(story)
