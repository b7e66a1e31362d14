"""In a closed network, a bank that has no account yet cannot run `account new --asset`, and without the network it gets a wallet that can never be opened.

Promise: clearing.md, "Fund the members": `keyturn account new $bank --asset EUR`, then `account open`. banks.md has a
new bank make its wallet before the clearing house opens it. `genesis build` makes a closed network.

Steps: the network's first asset is named EUR. A newcomer runs `account new bank --asset EUR` with the network named. If
that fails, it runs it with none. An account of EUR then opens the wallet.

Expected: an open account of EUR.
Seen: the first fails with `not_permitted`, and advises `--as`, for which a newcomer has nothing. The second succeeds with
a note that EUR "is taken not to be its first asset", and that wallet's opening is rejected as `wrong_asset`.

--control makes the network an open one.
"""

from net import CONTROL, main


def story(net):
    net.init(4, closed=not CONTROL)
    net.up()
    net.enact("--asset", "EUR", "--decimals", 2, "--issuer", "test:0", *net.network)
    status, out = net.cli("account", "new", "bank", "--asset", "EUR", *net.network)
    first = out.get("error", {}).get("code")
    if status:
        net.must("account", "new", "bank", "--asset", "EUR")
    status, out = net.cli(
        "account", "open", "bank/account.json", "--from", "test:0", "--amount", 5, *net.network
    )
    if status:
        return f"with the network named: {first}. With none, the opening is {out.get('outcome')}: {out.get('reason') or out}"


main(story)
