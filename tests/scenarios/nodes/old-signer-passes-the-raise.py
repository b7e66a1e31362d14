"""A validator whose signer is still of release 0.4.1 reports ready for protocol version 7, which that signer lacks.

Promise: docs/operating.md: a node is ready only if it "has the build and the keys for the change", and
"first upgrade every client, node and signer, since an older build stops at the activation". The runbook's
KeyturnUpgradeNeeded: "Upgrade the node and its signer before then".

Steps: the nodes of two validators are upgraded, but the second one's signer is forgotten. It has a standby.
The network raises its version to 7, and then closes.

Expected: one of the two changes is postponed, since the validator cannot sign what the change calls for.
What happens: both take effect with no warning. The standby is then shut out for good, and is told to get a reader's keys.

It takes the earlier release from $KEYTURN_041. With --control the signer is upgraded too.
"""

import glob
import os
import shutil
import subprocess

from net import BASE, CONTROL, KEYTURN, Setup, main


def story(net):
    program = KEYTURN if CONTROL else os.environ["KEYTURN_041"]
    net.init(2, "--block-ms", 100, "--epoch-blocks", 20, "--accounts", 10, "--protocol-version", 6)
    net.must("signer", "init", "--dir", "vault", "--address", f"127.0.0.1:{BASE + 20}")
    with open(net.dir / "log-signer", "w") as log:
        net.procs["signer"] = subprocess.Popen(
            [program, "signer", "--dir", net.dir / "vault"], env=net.env, stderr=log
        )
    net.until("the signer starts", lambda: "signing" in (net.dir / "log-signer").read_text())
    os.rename(net.home(1) / "keys", net.dir / "old-keys")
    net.configure(2, 1, [0])
    for i in (1, 2):
        shutil.copy(net.dir / "vault/node.json", net.home(i) / "signer.json")
    net.env["KEYTURN_SIGNER_CREDENTIAL"] = str(net.dir / "vault/operator.json")
    net.must("key", "import", "--home", net.home(1), *glob.glob(f"{net.dir}/old-keys/*.key"))
    net.up()
    net.start(2)
    for change in (("--protocol-version", 7), ("--close",)):
        proposal = net.must("schedule", "propose", "--home", net.home(0), *change)["proposal"]
        net.must("schedule", "approve", "--home", net.home(1), "--proposal", proposal)
        is_postponed = lambda: (net.get(0, "/v1/schedule")[1].get("pending") or {}).get(
            "postponements"
        )
        is_active = lambda proposal=proposal: any(
            it["proposal"] == proposal for it in net.get(0, "/v1/schedule")[1].get("past", [])
        )
        net.until(
            "the proposal's turn",
            lambda either=(is_postponed, is_active): any(it() for it in either),
        )
        if not is_active():
            if CONTROL:
                raise Setup("the change was postponed")
            return None
    net.must("load", *net.network, "--rate", 10, "--seconds", 1)
    goal = net.height() + 20
    try:
        net.until("the standby follows", lambda: net.height(2) >= goal, 20)
    except Setup:
        reason = net.status(2).get("reason") or ""
        if "closed" not in reason:
            raise
        return f"the raise and the closing passed with a signer that lacks version 7, and its standby is shut out: {reason}"


main(story)
