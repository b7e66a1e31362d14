"""A signer that is still on 0.4.1 passes the raise and the closing unnoticed, and the chain can then stay halted at a switch.

Promise   Blocks keep committing while a quorum is up, connected and holds its keys (P5). Validators that lag on their
          software do not split the quorum. A build that lacks the coming version is never ready.
Steps     Validator 3 has a signer of 0.4.1 ($KEYTURN_041). The network is raised to version 7 and closed, each with
          --min-ready 1. It then switches to hybrid signatures, for which validator 0 is late. Validator 3's node is killed
          before the last block of the old era, and is started again.
Expected  The raise or the closing waits for validator 3, or else blocks commit within 35 s.
Seen      The chain stays halted. Validator 3 never gets the last block's body, and its status says that it votes.
Cause     That signer signs no warrant, so the node has no link keys (crates/node/src/runtime/link_keys.rs). Those are its only
          way in while it lacks a handover's block (`link_committees` in crates/storage/src/proofs.rs).
Control   --control runs the signer on this release.
"""

import os
import time

import net as module
from net import CONTROL, Setup, main


def story(net):
    old, new = os.environ.get("KEYTURN_041"), module.KEYTURN
    if not old:
        raise Setup("KEYTURN_041 is not set")
    net.init(4, "--protocol-version", 6, "--accounts", 4, "--epoch-blocks", 10, "--block-ms", 250)
    module.KEYTURN = new if CONTROL else old
    net.give_signer(3, 3)
    module.KEYTURN = new
    net.up()
    net.until("validator 3 has its seat", lambda: (net.status(3).get("seat") or {}).get("own"))
    for change in (["--protocol-version", 7], ["--close"]):
        made = net.must("schedule", "propose", "--home", net.home(0), *change, "--min-ready", 1)[
            "proposal"
        ]
        net.must(
            "schedule", "approve", "--home", net.home(1), "--home", net.home(2), "--proposal", made
        )
        if net.cli("schedule", "wait", "--node", net.url(0), "--proposal", made, "--timeout", 30)[
            0
        ]:
            net.blocks(2)
            return None
    homes = [word for i in (1, 2, 3) for word in ("--home", net.home(i))]
    net.must("key", "register", *homes, "--scheme", "ml-dsa-65")
    first = (net.height() // 10 + 3) * 10
    made = net.must(
        "schedule", "propose", *homes[:2], "--suite", "hybrid", "--min-ready", 0.67, "--at", first
    )
    net.must("schedule", "approve", *homes[2:], "--proposal", made["proposal"])
    while net.height(3) < first - 2:
        time.sleep(0.005)
    net.kill(3)
    time.sleep(5)
    if net.height(1) != first - 1:
        raise Setup(f"the chain is at {net.height(1)}, not {first - 1}")
    net.start(3)
    end = time.time() + 35
    while time.time() < end:
        if net.height(1) > first + 2:
            return None
        time.sleep(0.2)
    own = net.status(3)
    return f"the chain stays at {net.height(1)}. Validator 3 has block {own['height']} and header {own['headers']}, and `voting` is {own['voting']}"


main(story)
