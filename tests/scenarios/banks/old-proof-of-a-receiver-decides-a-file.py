"""One node that repeats an old answer about a receiver makes `pay` half pay a file, or refuse a good one.

Promise: docs/integrating.md: "`pay` first checks every row and the balance, and sends nothing if a check fails." docs/cli.md: "A
command that reads the current state asks every node, and takes the newest answer that is proved."
Steps: `pay` names four nodes of an open network. One is behind a proxy, and the three honest ones are 100 ms farther. The proxy keeps
its node's true answer about a receiver, and repeats it later.
1. The issuer suspends the receiver. The proxy repeats the answer from before that.
2. The issuer reinstates it. The proxy repeats the answer from during the suspension.
Expected: 1 sends nothing, and 2 pays. `pay` has verified a newer block by then, in its read of the sender.
Seen: 1 pays the other row, and this one is rejected, which uses up its reference. 2 is refused as suspended.
--control leaves the proxy honest.
"""

import json

from liar import Front
from net import CONTROL, expect, main


def story(net):
    net.init(4, "--block-ms", 100, "--epoch-blocks", 10, "--accounts", 10)
    net.up()
    change = "--asset", "EUR", "--decimals", 2, "--issuer", net.account("test:0")["id"]
    proposal = net.must("schedule", "propose", "--home", net.home(0), *change)["proposal"]
    for node in 1, 2:
        net.must("schedule", "approve", "--home", net.home(node), "--proposal", proposal)
    net.must("schedule", "wait", "--node", net.url(0), "--proposal", proposal)
    net.must("account", "new", "bank")
    net.do("account", "open", "bank", "--from", "test:0", "--amount", 1000)
    payer, one, two = (net.account(it)["id"] for it in ("bank", "test:1", "test:2"))
    route, kept = f"/v1/accounts/{two}", {}

    def lie(call):
        return (
            call.route == route
            and not CONTROL
            and call.reply(200, "application/json", json.dumps(kept).encode())
        )

    nodes = net.via(
        *(it.url for it in (Front(0, hook=lie), *(Front(i, delay=0.1) for i in (1, 2, 3))))
    )

    def pay_after(change):
        net.blocks(2)
        kept.update(net.get(0, route)[1])
        net.do("account", change, two, "--from", "test:0")
        net.blocks(60)
        (net.dir / f"{change}.csv").write_text(
            f"reference,to,amount\n{change}-a,{one},{len(change)}\n{change}-b,{two},{len(change)}\n"
        )
        before = int(net.account(payer)["balance"])
        status, out = net.cli("pay", f"{change}.csv", "--from", "bank", *nodes)
        spent = before - int(net.account(payer)["balance"])
        print(
            f"after `{change}`: exit status {status}, {spent} paid, {[(it['outcome'], it['reason']) for it in out.get('unpaid', [])] or out}"
        )
        expect(status in (0, 1), "the run ended in another way")
        return spent

    wrong = ["a file with a suspended receiver was half paid"] * (pay_after("suspend") > 0)
    wrong += ["a good file was refused"] * (pay_after("reinstate") == 0)
    return wrong and f"on one node's old proof, {' and '.join(wrong)}"


main(story)
