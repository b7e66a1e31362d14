"""In a closed network, the manual's steps for a validator that has lost its machine fail at `key replace`.

Promise: operating.md, "Replace a lost or stolen key": "If the whole machine is lost, first make a home with
`keyturn init --validator ID --node URL`, and start its node". Then comes `key replace --home H --out FILE`.
That guide's network is closed, as `genesis build` makes it by default.

Steps: just those, for one of four validators.

Expected: `key replace` writes its request.
Seen: it fails with `catching_up` at its timeout. The error does hint at `--node`, for another case, and that works.

--control makes an open network.
"""

import shutil

from net import BASE, CONTROL, main


def story(net):
    net.init(4, "--block-ms", 200, "--accounts", 100, *([] if CONTROL else ["--closed"]))
    net.up()
    net.kill(3)
    shutil.rmtree(net.home(3))
    peers = ",".join(f"127.0.0.1:{BASE + 2 * i}" for i in range(3))
    addresses = (
        "--peers",
        peers,
        "--p2p",
        f"127.0.0.1:{BASE + 6}",
        "--api",
        f"127.0.0.1:{BASE + 7}",
    )
    net.must(
        "init",
        "--home",
        net.home(3),
        "--genesis",
        net.genesis,
        "--validator",
        3,
        "--node",
        net.url(0),
        *addresses,
    )
    net.start(3)
    net.until("it answers", lambda: net.status(3))
    failed, answer = net.cli(
        "key", "replace", "--home", net.home(3), "--out", "request.json", "--timeout", 25
    )
    return failed and f"key replace fails: {answer}"


main(story)
