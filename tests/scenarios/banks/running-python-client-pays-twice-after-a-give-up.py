"""After blocks are given up, a Python client that has not been restarted refuses a dated retry.

Promise: clients/python/README.md: "A try with another time fails with `reused`".
Steps: a service with one `Client` pays for a dated account. The operator gives up 100 blocks. Another machine pays TX-1 on the
  new chain. Once the chain is as long as before, the service tries TX-1 with another `created`.
Expected: `reused`.
--control makes a new `Client` on the same state directory.
"""

from datetime import UTC, datetime

from net import CONTROL, expect, main, with_client

with_client()
import keyturn as kt


def story(net):
    net.init(1, "--block-ms", 100, "--window-blocks", 40, "--epoch-blocks", 10, "--accounts", 10)
    net.up()
    net.must("account", "new", "bank", "--dated")
    net.do("account", "open", "bank", "--from", "test:0", "--amount", 1000)
    shop, wallet = bytes.fromhex(net.account("test:1")["id"]), kt.Wallet.load(net.dir / "bank")
    net.blocks(12)
    kept, client = (
        net.height() // 10 * 10 - 1,
        kt.Client(kt.Genesis.load(net.genesis), [net.url(0)]),
    )
    net.blocks(90)
    for name in "OLD-1", "OLD-2":
        client.pay(wallet, shop, 1, name, created=datetime.now(UTC))
    old = net.height()
    net.procs[0].terminate()
    net.procs[0].wait()
    net.must("node", "--home", net.home(0), "--give-up-above", kept)
    net.start(0)
    net.until("it is held back", lambda: "held back" in (net.status().get("reason") or ""))
    net.must("resume", "--home", net.home(0), "--at", "{height}:{hash}".format(**net.status()))
    net.until("it votes", lambda: net.status().get("voting"))
    net.env["XDG_STATE_HOME"] = str(net.dir / "other")
    row = "--from", "bank", "--to", "test:1", "--amount", 100, "--reference", "TX-1"
    paid = net.do("transfer", *row, "--created", datetime.now(UTC).isoformat())
    expect(paid["height"] < old - 45, "TX-1 came too late")
    net.until("the chain is as long as before", lambda: net.height() > old + 20)
    if CONTROL:
        client = kt.Client(kt.Genesis.load(net.genesis), [net.url(0)])
    try:
        client.pay(wallet, shop, 100, "TX-1", created=datetime.now(UTC))
    except kt.NodeError as error:
        print(error)
    balance = int(net.account("bank")["balance"])
    return balance != 900 and f"a payment of 100 has left {balance} of 1000"


main(story)
