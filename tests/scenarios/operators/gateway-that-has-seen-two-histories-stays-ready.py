"""A gateway that has met two certified histories fails every request for good, and calls itself ready.

Promise: gateway.md, "Monitoring": "`/readyz`: The gateway can pay. Give this route to the load balancer."
runbook.md, KeyturnGatewayNotReady: "For 30 s, the gateway has been unable to pay."

Steps: a gateway runs beside a network, and Prometheus watches it with the files of deploy/. The operator follows
operating.md, "Give up blocks that are lost": it stops the node, runs `--give-up-above`, starts it and resumes it. The
guide asks nothing of gateways. The bank then reads its balance and asks `/readyz`, each second for 50 s.

Expected: the gateway serves again, or it says that it is not ready, so that the balancer drops it and a person is paged.
Seen: every request gets 503 `nodes_disagree` until a restart. `/readyz` passes, the log says "ready again", and no alert
fires. A true fork would look the same, so the bank's monitoring stays silent in the worst incident that there is.

--control: the node is only stopped and started.
"""

import time

from ceremony import BASE, CONTROL, Setup, main

PORT = BASE + 100


def story(net):
    net.found(1, accounts=("bank", "shop"))
    net.up()
    call = net.gateway("gateway", PORT, "--from", "bank")
    net.prometheus(gateways=[PORT])
    last = net.height() // 10 * 10 - 1
    net.blocks(60)
    status, body = call(
        "/v1/payments", {"reference": "INV-1", "to": net.ids["shop"], "amount": "5"}
    )
    if status != 200:
        raise Setup(f"the first payment: {body}")
    call("/v1/account")

    net.stop(0)
    if not CONTROL:
        net.op(0, "node", "--give-up-above", last)
    net.start(0)
    if not CONTROL:
        net.until("it is held back", lambda: "held back" in (net.status(0).get("reason") or ""))
        net.op(0, "resume", "--at", "{height}:{hash}".format(**net.status(0)))
    net.voting(0)
    # A look-up waits until the new history is as long as the old one.
    net.until("the gateway has an opinion", lambda: (it := call("/v1/payments/INV-1"))[0] in (200, 404)
              or "nodes_disagree" in str(it), 90)  # fmt: skip
    time.sleep(8)

    seen = []
    for _ in range(50):
        seen.append((call("/v1/account")[0], net.http(PORT, "/readyz")[0]))
        time.sleep(1)
    failed, ready = sum(read != 200 for read, _ in seen), sum(probe == 200 for _, probe in seen)
    firing = [name for name, state in net.alerts() if state == "firing"]
    if failed == len(seen) and (ready > 10 or not firing):
        code = call("/v1/account")[1]["error"]["code"]
        return f"{failed} reads of {len(seen)} failed with {code}, /readyz passed {ready} times, and the alerts are {firing or 'none'}"


main(story)
