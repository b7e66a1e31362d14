"""A damaged body after the newest snapshot, and a damaged later epoch in sealed/: the node exits, though its peer has both.
The first round only makes the node skip, so that it writes old epochs after new ones. --control: no body is damaged."""

import time

from rig import CONTROL, flip, frames, main, wait


def trial(rig):
    rig.init(epoch=50, ms=20, window=40)
    rig.configure(0), rig.configure(1)
    rig.start(0)
    rig.load(18000, 12, "--bulk", 32)
    rig.run("localnet", "migrate", "--dir", rig.net, "--suite", "hybrid")
    rig.start(1)
    wait(
        "the past",
        lambda: not rig.status(1)["history_gaps"] and rig.status(1)["earliest"]["bodies"] == 1,
    )
    data = rig.home(1) / "data"
    sealed = data / "sealed/000000000000.sealed"
    for round in range(4):
        rig.stop(1)
        epoch = max(int(p.stem) for p in data.glob("snapshots/*.snapshots")) // 50 + 1
        _, at, length = [
            f
            for f in frames(sealed)
            if f[0] // 3 == (epoch + 1 + round % 2 if round else 2) and f[2] > 1000
        ][-1]
        flip(sealed, at + length // 2)
        if round and not CONTROL:
            _, at, length = frames(data / f"bodies/{epoch:012}.bodies")[10 + round]
            flip(data / f"bodies/{epoch:012}.bodies", at + length // 2)
        rig.start(1, ready=False)
        wait(
            "a start or an exit",
            lambda: rig.processes[1].poll() is not None or rig.status(1)["caught_up"],
            20,
        )
        if rig.processes[1].poll() is not None:
            return "the node exits: " + rig.log(1).strip().splitlines()[-1]
        wait(
            "the past",
            lambda: rig.status(1)["earliest"]["headers"] == 1 and not rig.status(1)["history_gaps"],
            10,
        )
        time.sleep(1)


main(trial)
