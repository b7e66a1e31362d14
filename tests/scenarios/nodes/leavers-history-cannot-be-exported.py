"""The history on the node of a validator that has left a closed network can be neither exported nor audited.

Promise: api.md: a node that is behind "still serves the blocks and receipts that it holds, since those are final".
auditing.md: `export` copies a node's history into an archive. operating.md, "Let an operator leave", reckons
with a leaver whose "node holds history that nobody else keeps".

Steps: a closed network of five carries 100 payments a second. The others remove validator 4. A listed reader
exports the first two epochs from that node, and audits them there.

Expected: both succeed, since the node holds those blocks and serves them.
Seen: both fail with `catching_up`, and nothing is exported. `mend_from` opens a node in the same way.

--control makes an open network.
"""

from histories import keep_paying, remove_validator
from net import CONTROL, main


def story(net):
    net.init(
        5,
        "--block-ms",
        200,
        "--epoch-blocks",
        10,
        "--accounts",
        100,
        *([] if CONTROL else ["--closed"]),
    )
    net.up()
    keep_paying(net)
    net.blocks(10)
    remove_validator(net, 4)
    net.blocks(40)
    source = (
        "--node",
        net.url(4),
        "--to",
        19,
        "--timeout",
        20,
        *([] if CONTROL else ["--as", "net/reader"]),
    )
    failed, held = net.cli("export", "--archive", "archive", *source)
    unproved, report = net.cli("audit", "--genesis", net.genesis, "--depth", "transfers", *source)
    print({name: net.status(4).get(name) for name in ("height", "headers", "earliest")})
    if failed or unproved:
        return f"export: {str(held)[:160]}; audit: {str(report)[:160]}"


main(story)
