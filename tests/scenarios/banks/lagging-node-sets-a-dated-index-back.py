"""A node that is a few seconds behind makes a client take its dated index for one of given-up blocks, and read it all again.

A dated account pays nothing until its index is whole.
Steps: another machine pays. This machine's index reads that, during a retry that is refused. Its next payment goes to a node
  whose state is from just before, and stays so for four requests.
Expected: it waits, or reads on from its mark. Seen: it sets the stored mark back to 0, and reads the whole statement.
--control gives the present state.
"""

from datetime import UTC, datetime

from liar import Front
from net import CONTROL, expect, main


def story(net):
    net.init(1, "--block-ms", 100, "--accounts", 10)
    net.up()
    bank, shop = net.must("account", "new", "bank", "--dated")["id"], net.account("test:1")["id"]
    net.do("account", "open", "bank", "--from", "test:0", "--amount", 1000)

    def row(name):
        return (
            "transfer",
            "--from",
            "bank",
            "--to",
            shop,
            "--amount",
            1,
            "--reference",
            name,
            "--created",
            datetime.now(UTC).isoformat(),
        )

    for name in "ABC":
        net.do(*row(name))
    net.blocks(5)
    old, left, own = [], 1, net.env["XDG_STATE_HOME"]

    def lag(call):
        nonlocal left
        if call.route == f"/v1/accounts/{bank}" and left:
            left -= 1
            old.append(call.ask())
            return call.reply(*old[0])

    front = Front(0, hook=lag)
    net.must("account", "show", bank, *net.via(front.url))
    net.env["XDG_STATE_HOME"] = str(net.dir / "other")
    net.do(*row("D"))
    net.env["XDG_STATE_HOME"] = own
    expect(
        net.cli(*row("A"), *net.network)[1]["error"]["code"] == "reused",
        "the retry was not refused",
    )
    left = 0 if CONTROL else 4
    front.seen.clear()
    net.must(*row("E"), *net.via(front.url))
    return front.count("statement?from=1&") and "it has read the statement again from block 1"


main(story)
