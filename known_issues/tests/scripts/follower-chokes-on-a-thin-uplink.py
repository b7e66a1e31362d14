"""A follower with four peers and an uplink of 5 Mbit/s still falls behind on its own clients' transfers, and refuses reads.

One client sends it 500 lattice transfers a second for 30 s. Another reads the supply. Its downlink has no limit.
--control sends the same load to the validators. Rig: core. Needs `cc`."""

import json
import os
import shutil
import time
from pathlib import Path

from ktnet import Links, Net, SetupFailed, get, main


def trial(control):
    with Net(4, "--accounts", 2000, "--epoch-blocks", 7200) as net:
        os.mkdir(net.home(4))
        shutil.copy(f"{net.dir}/genesis.json", net.home(4))
        Path(f"{net.home(4)}/config.toml").write_text(
            f'p2p = "127.0.0.1:{net.base + 8}"\napi = "127.0.0.1:{net.base + 9}"\npeers = []\nworkers = 1\n'
        )
        net.n = 5
        links = Links(net)
        for i in range(4):  # The follower is a guest.
            path = f"{net.home(i)}/config.toml"
            text = Path(path).read_text().replace(f', "127.1.{i}.1:{net.base + 14}"', "")
            Path(path).write_text(text)
        links.set_all(ms=20)
        net.start(0, 1, 2, 3)
        net.await_voting()
        net.start(4)
        time.sleep(4)
        network = json.loads(Path(net.network).read_text())
        for validator in [] if control else network["validators"]:
            validator["api"] = net.api(4)
        Path(net.network).write_text(json.dumps(network))
        load = net.load(
            "--rate",
            "10,500",
            "--seconds",
            "5,30",
            "--suite",
            "lattice",
            "--accounts",
            100,
            "--give-up",
            2,
            "--timeout",
            1,
        )
        time.sleep(3)
        links.limit(4, up=5)
        lag = refused_s = 0
        began = time.time()
        while load.poll() is None:
            asked = time.time()
            time.sleep(0.25)
            lag = max(lag, net.status(0).get("height", 0) - net.status(4).get("height", 0))
            if "error" in (get(net.api(4) + "/v1/supply", 5) or {}):
                refused_s += time.time() - asked
        result = json.loads(net.text("load.out"))
        if net.crashed() or not result.get("settled"):
            raise SetupFailed(result)
        seen = f"the follower was up to {lag} blocks behind, and refused reads for {refused_s:.0f} of {time.time() - began:.0f} s"
        net.say(seen, "; settled", result["settled"])
        return lag > 4 and refused_s > 5 and seen


main(trial)
