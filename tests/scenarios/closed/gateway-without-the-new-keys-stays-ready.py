"""In a closed network, a gateway that lacks the account's new keys fails every request, and goes on passing /readyz.

Promise: "`/readyz`: The gateway can pay. Give this route to the load balancer." "A gateway that lacks the new keys
answers 503 `missing_key`" (gateway.md).

Steps: a gateway serves a copy of a wallet, and pays once. The account is rekeyed, and the new keys are not copied to
this gateway. For 30 s it gets a payment and a probe of /readyz each second.

Expected: 503 `missing_key`, and /readyz fails, so that the balancer uses the other gateways. An open network does so.
Seen: every payment gets 503 `not_permitted`, "has no account, or the pass is not signed by its keys", and /readyz gives
200 all the while. The metric `ready` is the same test, so no alert says that the gateway is not ready.

--control makes the network an open one.
"""

import shutil
import time
from collections import Counter

from net import BASE, CONTROL, Setup, main

PORT = BASE + 50


def story(net):
    net.init(4, closed=not CONTROL)
    net.up()
    net.wallet("bank")
    shop = net.wallet("shop")
    shutil.copytree(net.dir / "bank", net.dir / "copy")
    call = net.gateway("gateway", PORT, "--from", "copy")
    pay = lambda n: call("/v1/payments", {"reference": f"INV-{n}", "to": shop, "amount": "1"})
    if pay(0)[1].get("outcome") != "settled":
        raise Setup("the first payment fails")
    net.must("account", "rekey", "bank", "--suite", "lattice", "--without-backup", *net.network)
    answers, probes = Counter(), []
    for n in range(1, 31):
        status, out = pay(n)
        answers[status, out.get("error", {}).get("code")] += 1
        probes.append(net.http(PORT, "/readyz")[0])
        time.sleep(1)
    print("payments:", dict(answers), "probes:", dict(Counter(probes)))
    if any(status == 200 for status, _ in answers):
        raise Setup("it has paid with replaced keys")
    if 200 in probes[15:]:
        return f"30 payments in a row have failed with {list(answers)}, and /readyz passes"


main(story)
