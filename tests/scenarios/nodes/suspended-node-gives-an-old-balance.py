"""A node whose machine was suspended gives an old balance as current, and denies a payment that has a receipt.

Promise   An answer about the present "reflects every block that was committed, on any node, when the request arrived"
          (docs/api.md). "Safety assumes nothing about clocks" (docs/guarantees.md).
Steps     A validator that is a quorum by itself has a signer and a standby. The active node's machine is suspended: its
          process and its clocks stand still (SIGSTOP and libfaketime). The standby takes over, and settles a payment. The
          machine wakes a moment before its way to the signer does, and a client asks it for the balance and the payment.
Expected  503, or the new balance.
Seen      200 with the balance from before the payment, and 404 for the payment.
Cause     `may_vouch` (crates/node/src/runtime/net.rs) lets a node confirm reads while `LeaseTerm` runs. That goes by
          `Instant` (remote_keys.rs), which does not count a suspend, while the signer's clock has ended the lease.
Control   --control lets the clocks run on, as under a plain SIGSTOP.
"""

import glob
import subprocess
import time

from net import CONTROL, KEYTURN, Setup, main


def story(net):
    faketime = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
    if not faketime:
        raise Setup("libfaketime is missing")
    net.init(1, "--accounts", 4, "--block-ms", 2000)
    net.configure(0, 0, [1])
    net.configure(1, 0, [0])
    net.give_signer(0, 1)
    clock = net.dir / "clock"
    clock.write_text("+0\n")
    faked = {
        "LD_PRELOAD": faketime,
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "DONT_FAKE_MONOTONIC": "0",
    }
    with open(net.dir / "log0", "w") as log:
        net.procs[0] = subprocess.Popen(
            [KEYTURN, "node", "--home", net.home(0)], env=net.env | faked, stderr=log
        )
    net.until(
        "the first node has the seat",
        lambda: (net.status(0).get("seat") or {}).get("own") and net.status(0).get("voting"),
    )
    net.start(1)
    account = net.account("test:1")
    net.until("the standby follows", lambda: net.status(1).get("caught_up"))
    net.blocks(1, 1)
    time.sleep(0.2)
    net.pause(0)
    slept = time.time()

    net.voting(1)
    paid = net.must(
        "transfer",
        *net.network,
        "--node",
        net.url(1),
        "--from",
        "test:0",
        "--to",
        "test:1",
        "--amount",
        7,
        "--reference",
        "r",
    )
    paths = f"/v1/accounts/{account}", f"/v1/transfers/{paid['id']}"
    true = net.get(1, paths[0])[1]["balance"]
    net.pause("signer")
    net.pause(1)
    asked = [net.ask(0, path) for path in paths]
    if not CONTROL:
        clock.write_text(f"{slept - time.time() + 0.05:+.3f}\n")
    net.wake(0)
    (status, shown), (found, _) = (answer() for answer in asked)
    if (status == 200 and shown["balance"] != true) or found == 404:
        return f"the payment settled at height {paid['height']}, and left {true}. The node then answers {status} {shown.get('balance')}, and {found} for the payment"


main(story)
