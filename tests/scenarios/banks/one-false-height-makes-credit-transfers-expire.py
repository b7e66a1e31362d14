"""One node of four that claims too high a block, and then keeps silent, makes every credit transfer expire.

Promise: docs/banks.md: the gateway "verifies everything that the network's nodes tell it, so you need not trust any node".
docs/guarantees.md: "A failure may cost time, never a right answer". journal/current-state.md: "A node that hangs costs each read
a second".
Steps: both banks' gateways name the same four nodes. One is behind a proxy, and the three honest ones are 50 ms farther. Asked
about an account, the proxy gives an old answer with the height 1,000,000 in its header. It never answers about that block. Alder sends
four credit transfers, with the default 7 s. Birch polls with `wait=30`, and accepts each at once.
Expected: each gets ACSC, as it does if that node answers nothing at all.
Seen: each message waits 4 s for the register, first the pacs.008 and then the pacs.002. Both banks get a final RJCT AB05.
--control has the proxy answer nothing.
"""

import json
import threading
import time

from banks import Bank, found, pacs002, pacs008, transaction, uetr
from liar import Front
from net import CONTROL, expect, main

FAR = 1_000_000


def story(net):
    found(net, validators=4, block_ms=250)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHFRPP")
    is_lying, forged = False, {}
    for bank in alder, birch:
        record = net.get(0, f"/v1/accounts/{bank.id}")[1]
        record |= {"height": FAR, "header": FAR.to_bytes(8, "little").hex() + record["header"][16:]}
        forged[f"/v1/accounts/{bank.id}"] = json.dumps(record).encode()

    def lie(call):
        if is_lying and (CONTROL or call.route.startswith(f"/v1/blocks/{FAR}")):
            time.sleep(30)
            return call.refuse(503, "busy")
        if is_lying and call.route in forged:
            return call.reply(200, "application/json", forged[call.route])

    urls = [it.url for it in (Front(0, hook=lie), *(Front(i, delay=0.05) for i in (1, 2, 3)))]
    payer, payee = alder.gateway(urls=urls), birch.gateway(urls=urls)
    listed = {}

    def accept_all(cursor):
        while (answer := payee.inbox(cursor, wait=30))[0] == 200:
            cursor = answer[1]["cursor"]
            for it in answer[1]["messages"]:
                if it["kind"] == "pacs.008":
                    listed[it["reference"]] = time.time()
                    threading.Thread(
                        target=payee.send, args=(pacs002((it["id"], "ACCP")),), daemon=True
                    ).start()

    threading.Thread(target=accept_all, args=(payee.now(),), daemon=True).start()
    time.sleep(2)
    is_lying, results = True, []
    for _ in range(4):
        time.sleep(5)
        name, start = uetr(), time.time()
        results.append(payer.send(pacs008(transaction(name, "10.00", "ALDRDEFF", "BRCHFRPP"))))
        at = listed.get(name.replace("-", ""))
        print(
            f"listed after {at and round(at - start, 1)} s, and after {time.time() - start:.1f} s the payer got {results[-1]}"
        )
    expect(any(status == 200 for status, _ in results), "no transfer got a status")
    expired = sum(it == ["RJCT AB05"] for _, it in results)
    return (
        expired > 1
        and f"{expired} of 4 transfers expired, though the bank accepted each at once and three of four nodes were honest"
    )


main(story)
