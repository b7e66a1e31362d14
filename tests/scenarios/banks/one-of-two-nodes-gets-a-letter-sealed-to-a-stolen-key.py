"""After a lock, one of a gateway's two nodes has it seal a customer's transfer to the stolen message key, and gets the ciphertext.

Promise: docs/members.md: after `account lock`, "From the next block on ... its message key is gone from the register".
docs/iso20022.md: "A message meets every change of the register that came before it." journal/inbox.md: "A stale key does no harm".
Steps: Alder's idle gateway names two nodes. The honest one is 100 ms farther. The other is behind a proxy, which repeats its last
answer about Alder's account from before the issuer locks a bank. Once the lock has its receipt, Alder sends that bank a
transaction. This is done for three banks.
Expected: RJCT AB08, with nothing sealed.
Seen: RJCT AB08 in the end. But first the proxy gets a dispatch whose capsule names the key that the thief has.
--control leaves the proxy honest.
"""

import json
import time

from banks import Bank, enquiry, found, later, pacs008, pacs028, transaction, uetr
from liar import Front
from net import CONTROL, expect, main


def story(net):
    found(net, validators=4, block_ms=250)
    alder, robbed = (
        Bank(net, "alder", "ALDRDEFF"),
        [Bank(net, f"bank-{it}", f"BRC{it}FRPP") for it in "ABC"],
    )
    route, held, orders = f"/v1/accounts/{alder.id}", {}, []

    def lie(call):
        if call.route == "/v1/transfers":
            orders.append(call.body)
        return (
            call.route == route
            and held
            and not CONTROL
            and call.reply(200, "application/json", json.dumps(held).encode())
        )

    def members():
        return net.get(0, "/v1/register?asset=0")[1]["members"]

    gateway, sealed = alder.gateway(urls=[Front(0, hook=lie).url, Front(1, delay=0.1).url]), 0
    for bank in robbed:
        # Any message brings the gateway's register up to date.
        gateway.send(pacs028(enquiry(uetr())))
        time.sleep(2)
        before = members()
        key = bytes.fromhex(next(it["message_key"] for it in before if it["account"] == bank.id))
        locked = later(net.do, "account", "lock", bank.wallet, "--from", "test:0")
        while (state := net.get(0, route)[1]) and members() == before and not locked.done():
            held.update(state)
        locked.result()
        orders.clear()
        answer = gateway.send(pacs008(transaction(uetr(), "10.00", "ALDRDEFF", bank.bic)))
        held.clear()
        expect(answer[0] == 200, f"no status: {answer}")
        is_sealed = any(key in it for it in orders)
        print(
            f"the payer got {answer[1]}, and the proxy got {'a' if is_sealed else 'no'} letter for the stolen key"
        )
        sealed += is_sealed
    return (
        sealed and f"{sealed} of 3 transfers were sealed to a key that the issuer had shut before"
    )


main(story)
