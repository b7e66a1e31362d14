"""Just after a cut, a node answers 400 unknown_sender, or forged, to the resend of a payment that has a receipt.
--control: no cut."""

import json
import time
import urllib.error
import urllib.request

from rig import BASE, CONTROL, OPENER, SetupError, SlowLink, main, say, wait

from keyturn import Genesis, Order, Pay, Wallet
from keyturn.encoding import encode


def trial(rig):
    rig.init(validators=4, ms=500, epoch=100, window=1200)
    line = SlowLink(BASE + 10, BASE + 2)  # This has the number 5.
    rig.configure(4, peers=[5])
    for i in range(5):
        rig.start(i, ready=False)
    for i in range(5):
        wait("ready", lambda i=i: rig.get(i, "/readyz")[0] == 200)
    wallet, funder = Wallet.create(rig.dir / "new", "classical"), Wallet.load_test(rig.net, 0)
    order = Order(wallet.account, bytes(16), 1000, Pay(funder.account, 1))
    signed = encode(order.sign(wallet.signer_for(wallet.keys), Genesis.load(rig.genesis).hash))

    def post(i):
        try:
            return 200, json.load(
                OPENER.open(
                    rig.url(i) + "/v1/transfers",
                    json.dumps({"transfer": signed.hex()}).encode(),
                    60,
                )
            )
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    with rig.client(0) as client:
        client.pay(funder, Wallet.load_test(rig.net, 1).account, 1, "warm-up")
        if not CONTROL:
            line.cut()
        began = time.time()
        client.open(funder, wallet.keys, 1000, "open")
    code, first = post(0)
    if code != 200:
        raise SetupError(first)
    say(f"{time.time() - began:.1f} s after the cut: {first['outcome']} at {first['height']}")
    code, again = post(4)
    say(
        f"{time.time() - began:.1f} s: the same bytes at the follower: {code} {again.get('error') or again['outcome']}"
    )
    say("its look-up:", rig.get(4, f"/v1/transfers/{first['id']}")[0])
    if code == 400:
        return "a node refuses as invalid a payment that has a receipt"


main(trial)
