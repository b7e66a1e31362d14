"""While the blocks' time is ahead, one accepted hold stops all payments of a dated account whose own clocks are right.

Promise: docs/operating.md, "Set the time back": "if a third of the weight has had fast clocks, payments go on with a wrong date".
docs/guarantees.md: "A dated payment has time to be made. It becomes too old only over half a window after its account has made a
payment that was created no earlier", and a wrong clock "can shorten it for the account's other programs by at most half".
Steps: the only validator's clock steps two days ahead, and is corrected 3 s later, so the time stands still. A dated account
accepts one hold at its gateway. A window later it makes a payment that was created just now, and then one with no `created`.
Expected: one of them is paid.
Seen: 410 `too_old`, "Make a new payment", and 400 `malformed` for the one with no `created`. The account can make no payment until
the validators set the time back, or for two days. /readyz passes.
--control leaves out the acceptance.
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
    gateway, to = Gateway(net, "shop"), net.account("test:9")["id"]

    def pay(reference, is_dated=True):
        created = {"created": int(time.time() * 1000)} if is_dated else {}
        status, answer = gateway.call(
            "/v1/payments", {"reference": reference, "to": to, "amount": "1"} | created
        )
        return status, answer.get("outcome") or answer["error"]["code"]

    clock.set(2 * 86400)
    time.sleep(3)
    clock.set(0)
    expect(net.status()["time"] / 1000 > time.time() + 86400, "the time is not ahead")
    expect(pay("A") == (200, "settled"), "the first payment failed")
    if not CONTROL:
        hold = net.do(
            "transfer", "--from", "test:9", "--to", "shop", "--amount", 5, "--hold", 3000
        )["id"]
        gateway.must(f"/v1/holds/{hold}/accept", b"")
    net.blocks(130)
    answers = pay("B"), pay("C", is_dated=False)
    print(
        f"created now: {answers[0]}, with no created: {answers[1]}, /readyz: {gateway.call('/readyz')[0]}"
    )
    return (200, "settled") not in answers and "the account can make no payment"


main(story)
