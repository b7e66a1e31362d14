"""While a pruning node fills its archive, the `earliest.bodies` in its status rises again.

Promise: docs/history.md: a node "prunes only what it has read back. It then serves old receipts and statements from the archive."
Steps: a validator keeps all bodies. Payments are spread over its first epochs, and load then brings a snapshot. A new follower
that prunes, with an empty archive, joins by that snapshot, and fetches the bodies that it skipped. Ask it all the while for
`earliest.bodies`, and for the payments' receipts.
Expected: `earliest.bodies` only falls, and once it has served a receipt, it goes on doing so.
Seen: it rises for a moment, as from 416 to 460. It is a race, so a run can miss it. No look-up was seen to fail.
--control has the follower prune nothing.
"""

import threading
import time

from net import BASE, CONTROL, expect, main


def story(net):
    net.init(1, "--block-ms", 100, "--epoch-blocks", 10, "--window-blocks", 40, "--accounts", 1000)
    net.up()
    paid, done = [], threading.Event()

    def pay():
        while not done.wait(0.3):
            status, out = net.cli(
                "transfer", "--from", "test:998", "--to", "test:999", "--amount", 1, *net.network
            )
            paid.extend([out] * (status == 0))

    threading.Thread(target=pay, daemon=True).start()
    net.blocks(200)
    for _ in range(20):
        net.cli(
            "load",
            *net.network,
            "--accounts",
            900,
            "--rate",
            40000,
            "--bulk",
            256,
            "--seconds",
            3,
            "--timeout",
            10,
        )
        if stored(net) > 450_000:
            break
    done.set()
    addresses = (
        "--peers",
        f"127.0.0.1:{BASE}",
        "--p2p",
        f"127.0.0.1:{BASE + 2}",
        "--api",
        f"127.0.0.1:{BASE + 3}",
    )
    net.must("init", "--home", net.home(1), "--genesis", net.genesis, *addresses)
    config = net.home(1) / "config.toml"
    retention = "" if CONTROL else "\n[retention]\nbody_blocks = 1\narchive_is_replicated = true\n"
    (net.dir / "history").mkdir()
    config.write_text(
        f'archive = "{net.dir / "history"}"\n{config.read_text().split("[retention]")[0]}{retention}'
    )
    net.start(1)
    net.until("the follower starts", lambda: net.status(1), 20)
    served, lost, lows, end = set(), {}, [], time.time() + 60
    while time.time() < end:
        status = net.status(1)
        low = status["earliest"]["bodies"] if status.get("height", 0) > 200 else None
        lows += [low] * (low is not None and lows[-1:] != [low])
        for it in paid if low else ():
            if (it["height"] < low) == (it["id"] in served):
                code, answer = net.get(1, f"/v1/transfers/{it['id']}")
                if code in (404, 410) and it["id"] in served:
                    lost[it["height"]] = code, answer["error"]["message"]
                served.update([it["id"]] * (code == 200))
        if low == 1 and status["earliest"]["local_bodies"] > 200:
            end = min(end, time.time() + 3)
    print("earliest.bodies:", *lows)
    expect(served, "it has served no receipt")
    has_risen = lows != sorted(lows, reverse=True)
    return (
        lost or has_risen
    ) and f"earliest.bodies has risen: {has_risen}. It misses receipts that it had served: {lost}"


def stored(net):
    return int(
        float(net.get(0, "/metrics")[1].split(b"\nkeyturn_references_stored ")[1].split()[0])
    )


main(story)
