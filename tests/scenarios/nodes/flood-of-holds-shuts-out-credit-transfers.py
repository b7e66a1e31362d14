"""One client's flood of holds keeps other clients' credit transfers out of blocks, and makes nodes answer `stalled`.

Promise: P7, "A valid transfer ... that an honest validator has accepted gets its outcome within 12 blocks that honest
validators lead", and "A node divides its room equally among client addresses, and answers `busy` to the rest".

Steps: four honest validators have blocks of 2 MiB, so a block takes 16,384 outcomes, of which 4,096 may be holds. One client
sends holds to each node, from one address. Eight other clients, each with an address of its own, send one credit transfer at a
time. After `undecided`, `busy` or `stalled` they send the same bytes to the next node.

Expected: the flood gets `busy`, no node says `stalled`, and each of the others has its outcome within 12 blocks.
Seen: the flood hardly gets `busy`. Nodes say `stalled`, and a few of the others wait for 14 to 16 blocks.

--control floods with as many plain payments.
"""

import multiprocessing
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from net import CONTROL, Setup, main
from raw import (
    NONE,
    blob,
    hold,
    insist,
    key_print,
    message,
    part,
    pay,
    publish,
    ref,
    submit,
    test_accounts,
    time,
    u64,
    words,
)

SECONDS, LATER = 45, ("undecided", "busy", "stalled")


def story(net):
    net.init(4, "--accounts", 20, "--max-block-bytes", 2 << 20)
    net.up()
    bank, *accounts = test_accounts(net, 13)
    last_valid, until = net.height() + 1000, time.time() + SECONDS
    if words(insist(0, [bank.order(last_valid, publish(bytes(1216)))])) != {"Settled": 1}:
        raise Setup("no message key")

    def flood(i):
        member = part(pay(bank.id, 1) if CONTROL else hold(bank.id, 1, 2))

        def send(_):
            counts = Counter()
            while time.time() < until:
                bulks = [
                    accounts[i].dispatch(last_valid, [(ref(), NONE, member) for _ in range(256)])
                    for _ in range(8)
                ]
                counts += words(submit(i, bulks, source="127.0.0.2"))
                time.sleep(0.05)
            return counts

        with ThreadPoolExecutor(6) as pool:
            print(f"the flood at node {i}:", dict(sum(pool.map(send, range(6)), Counter())))

    def modest(k):
        counts, waits = Counter(), []
        while time.time() < until:
            row = (ref(), NONE, part(message(bank.id, b"\1" + u64(1)), None, bytes(384)))
            transfer = accounts[4 + k].dispatch(
                last_valid, [row], [key_print(bytes(1216)) + blob(bytes(1120))]
            )
            node, taken_at = k % 4, None
            while True:
                height = net.height(node)
                word, outcome_at, _ = next(
                    iter(submit(node, [transfer], source=f"127.0.0.{10 + k}").values())
                )
                counts[word] += 1
                if taken_at is None and word not in ("busy", "stalled"):
                    taken_at = height
                if word not in LATER:
                    break
                node = (node + 1) % 4
            if word != "Held":
                raise Setup(f"a credit transfer got {word}")
            waits.append(outcome_at - taken_at)
        return counts, waits

    floods = [multiprocessing.Process(target=flood, args=(i,), daemon=True) for i in range(4)]
    [it.start() for it in floods]
    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(modest, range(8)))
    [it.join() for it in floods]
    counts, waits = (
        sum((it[0] for it in results), Counter()),
        sorted(wait for it in results for wait in it[1]),
    )
    print("the other clients:", dict(counts), "and their longest waits in blocks:", waits[-8:])
    late = sum(wait > 12 for wait in waits)
    if late or counts["stalled"]:
        return f"{late} of {len(waits)} credit transfers waited over 12 blocks, and {counts['stalled']} sends got `stalled`"


main(story)
