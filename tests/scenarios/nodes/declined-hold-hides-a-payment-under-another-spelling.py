"""A look-up says `declined` of a name that is paid, while a repeat and the receiver's look-up say `settled`.

Promise: paying and every look-up take the same outcome of a name, and one that has moved money comes first.
Steps: with 0.4.1, a hold under `SUPPLIERXXX/1` is declined, and the payment is then made under `Supplier/1`. Upgrade, and look it up.
Expected: `settled`. Seen: `declined`, at the gateway.
--control has the first order rejected instead.
"""

from rolling import CONTROL, NEW, Gateway, main, short


def story(net):
    net.init(1, "--block-ms", 100, "--window-blocks", 600)
    net.up()
    net.bank("bank", amount=1000)
    shop = net.bank("shop")
    row = ("transfer", "--from", "bank", "--to", shop, *net.network)
    if CONTROL:
        net.cli(*row, "--amount", 5000, "--reference", "SUPPLIERXXX/1")
    else:
        held = net.must(*row, "--amount", 100, "--reference", "SUPPLIERXXX/1", "--hold", 10)
        net.must("hold", "decline", held["id"], "--from", "shop", *net.network)
    net.must(*row, "--amount", 100, "--reference", "Supplier/1")
    net.roll(NEW)
    gateway = Gateway(net, 0, NEW, "bank")
    looked_up, repeated = (
        short(gateway.call("/v1/payments/SUPPLIERXXX%2F1")),
        short(gateway.pay("SUPPLIERXXX/1", shop, 100)),
    )
    return looked_up != "200 settled" and f"the look-up gives {looked_up}, and a repeat {repeated}"


main(story)
