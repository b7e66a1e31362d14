"""An idle gateway with two nodes pays a bank's former account, if one node gives the state of a moment ago.

Promise: docs/iso20022.md: "A message meets every change of the register that came before it. Only a gateway with over 20
messages a second may go by the register of three seconds ago." docs/specification/register.md: "A register counts only if it is
current state, as a balance must be. Otherwise a lying node could bring back an agent that was removed or has moved."
docs/specification/clients.md: "Current state is the newest that any named node proves."
Steps: Alder's gateway names two nodes of four. One is honest and 100 ms farther. The other is behind a proxy, which repeats its
last answer about Alder's account while the issuer moves a BIC from Birch's account to Cedar's. Once `member add --move` has its
receipt, Alder sends one transaction to that BIC. This is done six times, back and forth. Both banks accept what they get.
Expected: the money and the message go to the BIC's present account, which the honest node proves within a tenth of a second.
Seen: the former account gets the customer's names and the money, and Alder gets ACSC.
--control leaves the proxy honest.
"""

import json
import threading
import time

from banks import Bank, found, later, pacs002, pacs008, transaction, uetr
from liar import Front
from net import CONTROL, expect, main

BIC = "MOVEFRPP"


def story(net):
    found(net, validators=4, block_ms=250)
    alder, birch, cedar = (
        Bank(net, "alder", "ALDRDEFF"),
        Bank(net, "birch", "BRCHFRPP"),
        Bank(net, "cedar", "CEDRITMM"),
    )
    net.do("member", "add", "birch", "--agent", BIC, "--from", "test:0")
    held, got = {}, {}

    def lie(call):
        if call.route == f"/v1/accounts/{alder.id}" and "old" in held and not CONTROL:
            return call.reply(*held["old"])

    fronts = [Front(0, hook=lie), Front(1, delay=0.1)]
    payer = alder.gateway(urls=[it.url for it in fronts])

    def accept_all(name, gateway, cursor):
        while (answer := gateway.inbox(cursor, wait=30))[0] == 200:
            cursor = answer[1]["cursor"]
            for it in answer[1]["messages"]:
                if it["kind"] == "pacs.008" and "Ann Lee" in it["xml"]:
                    got[it["reference"]] = name
                    gateway.send(pacs002((it["id"], "ACCP")))

    for bank in birch, cedar:
        gateway = bank.gateway(nodes=(1, 2, 3))
        threading.Thread(
            target=accept_all, args=(bank.wallet, gateway, gateway.now()), daemon=True
        ).start()

    def members():
        return net.get(0, "/v1/register?asset=0")[1]["members"]

    wrong = 0
    for present in ["cedar", "birch"] * 3:
        # An idle gateway verifies a block every few seconds, and takes no older state. So the proxy keeps the last one before the move.
        time.sleep(2)
        before = members()
        moved = later(
            net.do, "member", "add", present, "--agent", BIC, "--move", "--from", "test:0"
        )
        while (
            (state := net.get(0, f"/v1/accounts/{alder.id}")[1])
            and members() == before
            and not moved.done()
        ):
            held["old"] = 200, "application/json", json.dumps(state).encode()
        moved.result()
        name = uetr()
        answer = payer.send(pacs008(transaction(name, "10.00", "ALDRDEFF", BIC)))
        held.clear()
        expect(answer[0] == 200, f"no status: {answer}")
        to = got.get(name.replace("-", ""))
        print(f"the BIC is {present}'s. The message went to {to}, and the payer got {answer[1]}")
        wrong += to not in (present, None)
    return wrong and f"{wrong} of 6 transfers were delivered and paid to the BIC's former account"


main(story)
