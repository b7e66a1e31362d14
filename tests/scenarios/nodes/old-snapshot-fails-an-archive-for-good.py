"""One bit in a superseded snapshot makes every audit of an archive say `bad` for good, and no documented step mends that.

Promise: the action of KeyturnArchiveHasGaps ends that alert. history.md: "A node puts back whatever its
archive has lost".

Steps: a node that keeps all blocks fills a directory. A bit flips in a snapshot that the node has since replaced.
The operator follows the runbook, and has the node itself, which holds every block, to offer. The auditor exports again.

Expected: the trouble ends, and the audit of this true and whole history passes.
What happens: the node reports a gap for good, and even depth `seals` fails with `bad`. Only a comment in the code has the remedy.

With --control the bit flips in a file of bodies.
"""

import time

from histories import flip_a_bit, pay_until_a_snapshot, snapshots
from net import CONTROL, Setup, main


def story(net):
    net.init(
        1,
        "--block-ms",
        100,
        "--epoch-blocks",
        30,
        "--accounts",
        2000,
        "--window-blocks",
        100,
        "--archive",
        net.dir / "archive",
    )
    net.up()
    old = pay_until_a_snapshot(net, 100000)
    net.until("its upload", lambda: list(net.dir.glob(f"archive/manifests/{old:012}-*.snapshots")))
    while old in snapshots(net):
        pay_until_a_snapshot(net, 100000)
        net.blocks(5)
    parts = "archive/parts/*/*.bodies" if CONTROL else f"archive/parts/{old:012}-*/*.snapshots"
    flip_a_bit(min(net.dir.glob(parts)))
    audit = lambda: net.cli("audit", "--genesis", net.genesis, "--archive", "archive")
    net.until(
        "the scrub finds it", lambda: net.status(0).get("archive_trouble") or not audit()[0], 200
    )
    net.must("export", "--node", net.url(0), "--archive", "archive")
    end = time.time() + 15
    while (result := audit())[0] and time.time() < end:
        time.sleep(1)
    if result[0] and result[1].get("problem") != "bad":
        raise Setup(result)
    return (
        result[0]
        and f"the node says: {net.status(0).get('archive_trouble')}. The audit says: {result[1]['reason']}"
    )


main(story)
