"""One lying node of four makes a bank's credit transfers expire, by pushing true but late pages of its statement.

Promise: docs/banks.md: the gateway "verifies everything that the network's nodes tell it, so you need not trust any node".
docs/guarantees.md: "A failure may cost time, never a right answer". journal/inbox.md, of this very stream: "A liar can so
cause one read in each turn, and hide nothing."
Steps: Birch's gateway names four nodes. One is behind a proxy, and the three honest ones are 200 ms farther. In place of the
stream of Birch's statement, the proxy sends a true page for each block, three to four seconds late. When a block has an
entry, it spreads the older pages that it still has over nine seconds. Alder sends four credit transfers. Birch polls its inbox with
`wait=30`, and accepts each at once.
Expected: each gets ACSC, as it does beside a node that is dead, silent or sends only signs of life.
Seen: each is listed only after its 7 s, and both banks get a final RJCT AB05. No honest node is asked for the account.
--control has the proxy send only signs of life, so that it hides every entry for good.
"""

import collections
import threading
import time

from banks import Bank, found, pacs002, pacs008, transaction, uetr
from liar import Front, frame
from net import CONTROL, expect, main


def late_pages(net, call):
    """Pages of the node's own making, each of which is true of its block."""
    pages, path = (
        collections.deque(),
        f"{call.route.removesuffix('/follow')}?from={call.query['from']}",
    )
    is_open = True

    def collect():
        last = None
        while is_open:
            status, page = net.get(0, path)
            if status == 200 and page["page"] != last:
                last = page["page"]
                pages.append((time.time(), len(page["entries"]), bytes.fromhex(last)))
            time.sleep(0.1)

    threading.Thread(target=collect, daemon=True).start()
    sent, shown = time.time(), 0
    try:
        while True:
            time.sleep(0.02)
            hidden = next((at for at, count, _ in list(pages) if count > shown), None)
            is_held = hidden and time.time() < hidden + 9
            if pages and (
                time.time() > sent + 0.8 or (not is_held and time.time() > pages[0][0] + 3.5)
            ):
                _, shown, page = pages.popleft()
                sent = time.time()
                yield frame(b"\1" + page)
    finally:
        is_open = False


def signs_of_life():
    while True:
        yield frame(b"\0")
        time.sleep(0.8)


def story(net):
    found(net, validators=4, block_ms=250)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHFRPP")

    def lie(call):
        if call.route.endswith("/statement/follow"):
            return call.stream(signs_of_life() if CONTROL else late_pages(net, call))

    fronts = [Front(0, hook=lie), *(Front(i, delay=0.2) for i in (1, 2, 3))]
    payer, payee = alder.gateway(nodes=(1, 2, 3)), birch.gateway(urls=[it.url for it in fronts])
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

    # The gateway takes its stream from the node that seems nearest, which on a busy machine may be another.
    for _ in range(6):
        time.sleep(3)
        for front in fronts:
            front.seen.clear()
        threading.Thread(target=accept_all, args=(payee.now(),), daemon=True).start()
        net.until("a stream is opened", lambda: any(it.count("/follow") for it in fronts))
        time.sleep(1)
        if not any(it.count("/follow") for it in fronts[1:]):
            break
        net.kill(payee.name)
        payee.start()
    else:
        expect(False, "the gateway did not choose the proxy's stream")
    results = []
    for _ in range(4):
        time.sleep(14)
        name, start = uetr(), time.time()
        answer = payer.send(pacs008(transaction(name, "10.00", "ALDRDEFF", "BRCHFRPP")))
        at = net.until("it is listed", lambda name=name: listed.get(name.replace("-", "")), 40)
        print(f"listed after {at - start:.1f} s, and the payer got {answer}")
        results.append(answer)
    print("streams at each node:", [it.count("/follow") for it in fronts])
    expect(all(status == 200 for status, _ in results), "a transfer got no status")
    expired = sum(it == ["RJCT AB05"] for _, it in results)
    return (
        expired
        and f"{expired} of 4 transfers expired, though the bank accepted each at once and three of its four nodes were honest"
    )


main(story)
