"""One burst still stops the commits for over 30 s if one validator of four is down and one has a link of 5 Mbit/s.

The load is that of burst-halts-slow-links: 20 lattice transfers a second, 6,000 a second for 3 s, and 20 again. It enters at
the two healthy validators. --control leaves the burst out; --all-thin gives all three the thin link. Rig: core. Needs `cc`."""

import json
import sys
import time
from pathlib import Path

from ktnet import Links, Net, SetupFailed, main

ALLOWED, SECONDS = 30, 85


def trial(control):
    with Net(4, "--accounts", 2000, "--epoch-blocks", 7200) as net:
        links = Links(net)
        net.start(0, 1, 2, 3)
        net.await_voting()
        network = json.loads(Path(net.network).read_text())
        for i, validator in enumerate(network["validators"]):
            validator["api"] = net.api(i % 2)
        Path(net.network).write_text(json.dumps(network))
        net.kill(3)
        load = net.load(
            "--rate",
            f"20,{20 if control else 6000},20",
            "--seconds",
            f"12,3,{SECONDS}",
            "--suite",
            "lattice",
            "--accounts",
            200,
            "--give-up",
            2,
        )
        time.sleep(4)
        links.set_all(ms=20)
        for i in range(3) if "--all-thin" in sys.argv else [2]:
            links.limit(i, up=5, down=5)
        began = moved = told = time.time()
        height = longest = 0
        while time.time() < began + SECONDS:
            time.sleep(0.25)
            if load.poll() is not None or net.crashed():
                raise SetupFailed("the load or a node has ended")
            longest = max(longest, time.time() - moved)
            if (now := net.height()) > height:
                height, moved = now, time.time()
            if time.time() > told + 10:
                told = time.time()
                net.watch(*net.text("load.err").splitlines()[-1:])
        net.say(f"height {height}; longest gap {longest:.0f} s")
        return (
            longest > ALLOWED
            and f"a quorum was up and linked, and no block came for {longest:.0f} s"
        )


main(trial)
