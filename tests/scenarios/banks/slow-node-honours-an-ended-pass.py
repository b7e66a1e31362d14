"""One validator whose clock is slow lets an ended pass read the present, though its own blocks show that the pass has ended.

Promise: docs/closed-networks.md: "Whoever has that file reads as its signer does, until the pass ends or the keys change." A pass
cannot be revoked, so its end is what bounds it.
Steps: a reader's pass for all four nodes was made three days ago, for one day. One validator's clock is three days slow. That
node corrects its clock for consensus, is ready, and has blocks of the true time. Make a payment, and read its block with the pass.
Expected: every node refuses the pass.
Seen: three refuse it. The fourth gives a token, and the body of a block that is dated two days after the pass's end.
--control leaves the clock right.
"""

from clocks import Clock, up
from net import CONTROL, expect, main

DAY = 86400


def story(net):
    net.init(4, "--block-ms", 200, "--accounts", 100, "--closed")
    up(net, {3: Clock(net, "node", 0 if CONTROL else -3 * DAY)})
    made = Clock(net, "past", -3 * DAY + 60).cli(
        "pass", "new", "--as", "net/reader", *net.at(0, 1, 2, 3), "--days", 1, "--out", "old.pass"
    )
    expect(made[0] == 0, f"no pass: {made}")
    height = net.do(
        "transfer", "--from", "test:1", "--to", "test:2", "--amount", 777, "--memo", "SECRET-DEAL"
    )["height"]
    net.blocks(3, 3)
    leaks = []
    for i in range(4):
        out = net.cli("pass", "token", "--as", "old.pass", *net.at(i))[1]
        status, body = net.get(
            i,
            f"/v1/archive/bodies?from={height}&to={height}",
            headers={"Keyturn-Token": out.get("token", "")},
        )
        print(
            f"node {i}: /readyz {net.get(i, '/readyz')[0]}, the body {status}", out.get("error", "")
        )
        leaks += [i] * (status == 200 and b"SECRET-DEAL" in body)
    return leaks and f"a pass that ended two days ago reads a new block at the nodes {leaks}"


main(story)
