"""After the time is set back, a dated account can neither accept nor decline a hold until the wrong time has come.

Promise: docs/operating.md, "Set the time back": "A dated account that paid meanwhile must then pay with no `created`". That is
all that it is said to lose. docs/clearing.md: "The receiver accepts or declines the hold."
Steps: the only validator's clock steps two days ahead. A dated account, whose own clock is right, accepts one hold. The clock is
corrected, and `--set-time-back` activates. The account pays with no `created`, which works. It then accepts and declines new holds,
by its gateway and by the command line.
Expected: the holds end.
Seen: 503 `too_old` at the gateway, which means "send it again", and `too_old` from the command, for the next two days.
--control leaves the clock right, and still sets the time back.
"""

import time

from banks import Gateway
from clocks import Clock, up
from net import CONTROL, expect, main


def story(net):
    net.init(1, "--block-ms", 100, "--epoch-blocks", 10, "--window-blocks", 100, "--accounts", 100)
    clock = Clock(net, "node")
    up(net, {0: clock})
    net.must("account", "new", "shop", "--dated")
    net.do("account", "open", "shop", "--from", "test:1", "--amount", 1000)
    gateway = Gateway(net, "shop")

    def hold():
        return net.do(
            "transfer", "--from", "test:9", "--to", "shop", "--amount", 5, "--hold", 3000
        )["id"]

    clock.set(0 if CONTROL else 2 * 86400)
    time.sleep(3)
    gateway.must(f"/v1/holds/{hold()}/accept", b"")
    net.blocks(110)
    clock.set(0)
    time.sleep(2)
    net.enact("--set-time-back")
    net.blocks(40)
    expect(abs(net.status()["time"] / 1000 - time.time()) < 10, "the time was not set back")
    ends = {it: gateway.call(f"/v1/holds/{hold()}/{it}", b"") for it in ("accept", "decline")}
    ends["hold accept"] = net.cli("hold", "accept", hold(), "--from", "shop", *net.network)
    failed = [
        f"{name}: {status} {out['error']['code']}"
        for name, (status, out) in ends.items()
        if "error" in out
    ]
    return failed and f"the account cannot end a hold: {failed}"


main(story)
