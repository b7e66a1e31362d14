"""After a plain restart, a rightly set up follower of a closed network says that no peer knows its keys.

Promise: "While a node does not vote, `keyturn status` and the field `reason` of `/v1/status` say why", from a list of
reasons (node.md#restarts).
Steps: found a closed network with a follower that has the setting `reader`. Restart the follower several times, and
ask it for /v1/status without pause.
Expected: `catching up`, `the node has no link` or `not a validator`.
Seen: for a moment, "the network is closed, and no peer knows this node's keys ... A follower needs the setting `reader`
... A validator that has missed a late-key window runs `keyturn key replace`". That is false, and not in the list.
--control: the follower is not restarted.
"""

import time

from net import BASE, CONTROL, http, main, until


def story(net):
    net.found("--block-ms", 100, "--closed")
    port, peers = BASE + 11, ",".join(f"127.0.0.1:{BASE + 2 * it}" for it in range(4))
    net.must(
        "init",
        "--home",
        "follower",
        "--genesis",
        "net/genesis.json",
        "--peers",
        peers,
        "--p2p",
        f"127.0.0.1:{port - 1}",
        "--api",
        f"127.0.0.1:{port}",
    )
    config = net.dir / "follower/config.toml"
    config.write_text(f'reader = "{net.dir}/net/reader"\n' + config.read_text())
    net.spawn("follower", "node", "--home", "follower")
    until(lambda: http(port, "/readyz", limit=2)[0] == 200, 60, "the follower did not start")
    spans = []
    for _ in range(8):
        if not CONTROL:
            net.kill("follower")
            net.spawn("follower", "node", "--home", "follower")
        end, seen = time.time() + 3, []
        while time.time() < end:
            seen += [time.time()] * (
                "no peer knows" in (http(port, "/v1/status", limit=2)[1].get("reason") or "")
            )
        spans += [round(1000 * (seen[-1] - seen[0]))] if seen else []
    print(f"it said so after {len(spans)} of 8 starts, for these milliseconds: {spans}")
    return spans


main(story)
