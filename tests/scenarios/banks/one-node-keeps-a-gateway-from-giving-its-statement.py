"""One node of four teaches a gateway to wait nine seconds for each page of one block, and no honest node is asked again.

Promise: docs/banks.md: "you need not trust any node". docs/gateway.md: "`/v1/statement` gives a period's entries", within
"50 s for a read". `Pool::ask`: "A slow node is not given up on; the next one is asked beside it."
Steps: Birch's gateway names four nodes. One is behind a proxy, and the three honest ones are 400 ms farther. The proxy changes no
byte of an answer. It asks its node for pages of one block, and takes two fifths longer for each page than for the one before, up to 9 s.
Birch asks for its statement of 30 entries, and again while it gets one.
Expected: the statement comes within seconds, as it does if that node takes 9 s from the start.
Seen: 504 after 50 s, in which no honest node was asked for a page. The inbox reads such pages too, and a credit transfer then expires.
--control has the proxy take 9 s for every page from the start.
"""

import select
import time

from banks import Bank, found
from liar import Front
from net import CONTROL, expect, main


def story(net):
    found(net, validators=4)
    birch = Bank(net, "birch", "BRCHFRPP")
    for number in range(28):
        net.do(
            "transfer",
            "--from",
            "test:9",
            "--to",
            "birch",
            "--amount",
            1,
            "--reference",
            f"old-{number}",
        )
    pace = {}

    def lie(call):
        if call.route.endswith("/statement") and pace:
            start, wait = time.time(), 9 if CONTROL else pace["next"]
            answer = call.ask(f"{call.path}&limit=1")
            is_dropped = select.select(
                [call.connection], [], [], max(0, start + wait - time.time())
            )[0]
            pace["next"] = 0.03 if is_dropped else min(9, max(pace["next"], 1.4 * wait))
            return call.reply(*answer)

    fronts = [Front(0, hook=lie), *(Front(i, delay=0.4) for i in (1, 2, 3))]
    gateway = birch.gateway(urls=[it.url for it in fronts])
    end = time.time() + (45 if CONTROL else 170)
    while time.time() < end:
        # On a busy machine the proxy can be late by mistake. The gateway then asks it last for ten seconds.
        time.sleep(11)
        pace["next"], start, before = 0.03, time.time(), [it.count("/statement?") for it in fronts]
        status, answer = gateway.call("/v1/statement")
        asked = [it.count("/statement?") - old for it, old in zip(fronts, before, strict=False)]
        print(f"{status} after {time.time() - start:.1f} s. The nodes were asked for {asked} pages")
        if status == 504:
            return (
                "the statement got 504, though three honest nodes would have given it in one page"
            )
        expect(status == 200 and answer["count"] >= 29, f"another answer: {status}")


main(story)
