"""After blocks are given up, a gateway pays one dated reference twice, since its index still has the undone `created`.

Promise: gateway.md: "A retry with another `created` gets 409 `reused` at any later time".
Steps: gateway A pays TX-1, and the operator gives that block up. The bank sends TX-1 again to gateway B, with a `created` that is 1 ms
  earlier, and it settles. A window later a job repeats TX-1 at A with its first `created`, as operating.md says.
Expected: one of the two is `reused`. Seen: both settle.
With a later `created` at B, A answers `too_old` ("not made. Make a new payment") in place of `reused`.
--control gives A a new state directory after the blocks are given up.
"""

import shutil
import time

from banks import Gateway
from net import CONTROL, expect, main

WINDOW = 40


def story(net):
    net.init(
        1, "--block-ms", 100, "--window-blocks", WINDOW, "--epoch-blocks", 10, "--accounts", 10
    )
    net.up()
    net.must("account", "new", "bank", "--dated")
    net.do("account", "open", "bank", "--from", "test:0", "--amount", 1000)
    shop = net.account("test:1")["id"]
    net.blocks(12)
    kept, a, first = net.height() // 10 * 10 - 1, Gateway(net, "bank"), int(time.time() * 1000)

    def pay(gateway, created):
        answer = gateway.call(
            "/v1/payments", {"reference": "TX-1", "to": shop, "amount": 100, "created": created}
        )[1]
        return answer.get("outcome") or answer["error"]["code"]

    expect(pay(a, first) == "settled", "TX-1 was not paid")
    net.blocks(WINDOW)
    for process in a.process, net.procs[0]:
        process.terminate()
        process.wait()
    net.must("node", "--home", net.home(0), "--give-up-above", kept)
    net.start(0)
    net.until("it is held back", lambda: "held back" in (net.status().get("reason") or ""))
    net.must("resume", "--home", net.home(0), "--at", "{height}:{hash}".format(**net.status()))
    net.until("it votes", lambda: net.status().get("voting"))
    if CONTROL:
        shutil.rmtree(a.env["XDG_STATE_HOME"])
    a.start()
    again = pay(Gateway(net, "bank"), first - 1)
    expect(again == "settled", f"the new gateway gave {again}")
    net.blocks(WINDOW + 15)
    print("the repeat:", pay(a, first))
    net.env["XDG_STATE_HOME"] = str(net.dir / "reader")
    balance = int(net.account("bank")["balance"])
    return balance != 900 and f"a payment of 100 has left {balance} of 1000"


main(story)
