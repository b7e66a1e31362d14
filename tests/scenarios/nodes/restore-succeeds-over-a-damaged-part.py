"""`restore` reports a full success, though a part that its archive lists is damaged and the node is left with a hole.

Promise: CHANGELOG.md, "Breaks": "`restore` fails if its archive does not give what it lists".

Steps: a node that keeps every certificate is exported. One bit flips in a file of certificates. The node loses its
disk and is restored.

Expected: `restore` fails, as it does if a bucket reports that same rot, so that the operator names another copy.
What happens: it exits with 0, and its result is that of a whole restore. The node then fails an audit at depth `all`.

With --control no bit flips.
"""

import shutil

from histories import flip_a_bit
from net import CONTROL, main


def story(net):
    net.init(1, "--block-ms", 100, "--epoch-blocks", 10, "--accounts", 10, "--keep-certificates")
    net.up()
    net.blocks(30)
    net.must("export", "--node", net.url(0), "--archive", "export")
    net.kill(0)
    if not CONTROL:
        flip_a_bit(sorted(net.dir.glob("export/parts/*/*.certificates"))[1])
    shutil.rmtree(net.home(0) / "data")
    failed, restored = net.cli("restore", "--home", net.home(0), "--archive", "export")
    if failed and not CONTROL:
        return None
    net.start(0)
    net.until("the node has its state", lambda: net.height() == restored["height"])
    failed, report = net.cli("audit", *net.at(0), "--depth", "all", "--timeout", 3)
    return (
        report.get("problem") == "missing"
        and f"restore exited with 0 and {restored}, but: {report['reason']}"
    )


main(story)
