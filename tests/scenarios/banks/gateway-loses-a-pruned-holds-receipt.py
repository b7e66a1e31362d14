"""A gateway gives the log's receipt of an ended hold once nodes have pruned its block.

Promise: gateway.md: "Add `/receipt` for the file that `keyturn receipt verify` checks".
Steps: a hold is declined, and the node prunes that block.
Expected: 200, with the receipt of the hold.
--control leaves the hold open.
"""

from banks import Gateway
from net import CONTROL, main


def story(net):
    net.init(
        1,
        "--block-ms",
        100,
        "--window-blocks",
        40,
        "--epoch-blocks",
        10,
        "--accounts",
        1000,
        "--body-blocks",
        200,
    )
    net.up()
    net.must("account", "new", "bank")
    net.do("account", "open", "bank", "--from", "test:0", "--amount", 1000)
    hold = net.do(
        "transfer",
        "--from",
        "bank",
        "--to",
        "test:1",
        "--amount",
        5,
        "--hold",
        1000,
        "--reference",
        "H-1",
    )["id"]
    if not CONTROL:
        net.do("hold", "decline", hold, "--from", "test:1")
    net.prune_past(net.height() + 1)
    status, answer = Gateway(net, "bank").call("/v1/payments/H-1/receipt")
    return status != 200 and f"the receipt gets {status} {answer}"


main(story)
