"""A validator whose uplink alone is thin (5 Mbit/s) settles nothing for a minute and more after one burst.

It takes 5 lattice transfers a second, 500 a second for 3 s, and 5 again. The link carries about 55 a second, so the burst is
30 s of it. --control leaves the burst out. Rig: core. Needs `cc`."""

import json
import time
from pathlib import Path

from ktnet import Links, Net, SetupFailed, get, main

ALLOWED, SECONDS = 45, 85


def trial(control):
    with Net(4, "--accounts", 2000, "--epoch-blocks", 7200) as net:
        links = Links(net)
        net.start(0, 1, 2, 3)
        net.await_voting()
        network = json.loads(Path(net.network).read_text())
        for validator in network["validators"]:
            validator["api"] = net.api(0)
        Path(net.network).write_text(json.dumps(network))
        load = net.load(
            "--rate",
            f"5,{5 if control else 500},5",
            "--seconds",
            f"8,3,{SECONDS}",
            "--suite",
            "lattice",
            "--accounts",
            50,
            "--give-up",
            2,
        )
        time.sleep(4)
        links.set_all(ms=20)
        links.limit(0, up=5)
        began = moved = time.time()
        count = longest = 0
        while time.time() < began + SECONDS:
            time.sleep(0.5)
            if load.poll() is not None or net.crashed():
                raise SetupFailed("the load or a node has ended")
            longest = max(longest, time.time() - moved)
            if (now := net.metrics(1).get("transfers_total", 0)) > count:
                count, moved = now, time.time()
        net.say(
            f"{count:.0f} transfers in blocks; none for {longest:.0f} s; node 0 sent {net.metrics(0)['p2p_sent_bytes_total'] / 1e6:.0f} MB;",
            "missing:",
            [(it["validator"], it["reason"]) for it in get(net.api(1) + "/v1/network")["missing"]],
        )
        return (
            longest > ALLOWED
            and f"blocks came and the link was full, but no transfer of the node settled for {longest:.0f} s"
        )


main(trial)
