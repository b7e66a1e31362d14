"""While blocks are full of memos or keys, a follower hands its payments back and answers everybody with `stalled`.

Promise: docs/api.md, "Busy": in an overload a node takes what fits its window and "answers 429 `busy`" to the rest. `/readyz`
"passes while the node is caught up, gets its transfers into blocks, and has seen a commit", and `stalled` means "The node
sees no commits, or cannot confirm that it has the newest block" (docs/reference/http.md). No node has any fault here.

Steps: four validators have blocks of 1 MiB. One client overloads each with bulks of payments that have memos of 140 bytes.
Another client sends one small payment at a time to a follower.

Expected: the follower's payments settle after some blocks, or get `busy`.
Seen: they get `undecided` after five blocks. The follower then refuses every payment with 503 `stalled` for ten blocks, again
and again. Openings of lattice accounts in place of the memos do the same.

--control fills the blocks with as many bytes of sealed messages, which are counted. That needs protocol version 7.
"""

import multiprocessing
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from net import CONTROL, Setup, main
from raw import (
    NONE,
    Account,
    blob,
    details,
    insist,
    key_print,
    message,
    now_ms,
    part,
    pay,
    publish,
    ref,
    submit,
    test_accounts,
    time,
    words,
)

SECONDS = 45


def story(net):
    net.init(4, "--accounts", 20, "--max-block-bytes", 1 << 20)
    net.configure(4, None, range(4))
    net.up()
    net.start(4)
    bank, modest = test_accounts(net, 2)
    payers, last_valid = [Account(bank.network, dated=True) for _ in range(4)], net.height() + 1000
    first = [bank.opening(last_valid, it, 10**8) for it in payers] + [
        bank.order(last_valid, publish(bytes(1216)))
    ] * CONTROL
    if set(words(insist(0, first))) != {"Settled"}:
        raise Setup("the accounts were not opened")
    net.until("the follower is ready", lambda: net.get(4, "/readyz")[0] == 200)
    until = time.time() + SECONDS

    def bulk(payer):
        if not CONTROL:
            return payer.bulk(
                last_valid, [(ref(), bank.id, 1, details(now_ms(), b"m" * 140)) for _ in range(256)]
            )
        rows = [(ref(), NONE, part(message(bank.id, b"\2"), None, bytes(26_000))) for _ in range(2)]
        return payer.dispatch(last_valid, rows, [key_print(bytes(1216)) + blob(bytes(1120))])

    def flood(i):
        def send(_):
            while time.time() < until:
                insist(i, [bulk(payers[i])], until - time.time())

        with ThreadPoolExecutor(30) as pool:
            list(pool.map(send, range(30)))

    floods = [multiprocessing.Process(target=flood, args=(i,), daemon=True) for i in range(4)]
    [it.start() for it in floods]
    counts, lag = Counter(), 0
    while time.time() < until:
        counts += words(submit(4, [modest.order(last_valid, pay(bank.id, 1))], source="127.0.0.3"))
        lag = max(lag, net.height(0) - net.height(4))
        time.sleep(0.3)
    [it.join() for it in floods]
    print(f"the follower's answers: {dict(counts)}. It was at most {lag} blocks behind")
    if lag > 3:
        raise Setup("the follower fell behind, so the machine is too slow")
    # One pause of ten blocks refuses about 16, and a busy machine can cause that.
    if counts["stalled"] > 20:
        return f"the follower refused {counts['stalled']} of {counts.total()} payments as `stalled`"


main(story)
