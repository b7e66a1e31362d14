"""One dated order that a block drops makes a quiet node answer everybody with 503 `stalled`.

Promise: P7, "A valid transfer or control message that an honest validator has accepted gets its outcome within 12 blocks",
and docs/api.md: `/readyz` "passes while the node is caught up, gets its transfers into blocks, and has seen a commit". A
hold that finds no room "is refused with `no_room_for_hold`" (CHANGELOG.md). No node has any fault here.

Steps, on four validators with no other traffic:
1. A dated account pays. One window later, just before its floor rises, it sends two nodes one payment each that is
   a millisecond older. Each is fit when it arrives, and too old in the block that gets it. To hit that moment, the script
   makes one block 0.2 s late.
2. A dated account opens 131,071 holds, which leaves room for one. It then sends each node one hold. (Version 7 only.)
After each, another account pays at each node, from another address.

Expected: `too_old` or `no_room_for_hold` for the orders that are dropped. The other account's payments settle.
Seen: the orders get `undecided`. Their nodes then fail `/readyz`, and refuse all clients with 503 `stalled`, for ten blocks.

--control sends the same orders with no `created`, so they are lasting.
"""

from concurrent.futures import ThreadPoolExecutor
from threading import Timer

from net import CONTROL, Setup, main
from raw import (
    NONE,
    Account,
    details,
    hold,
    insist,
    now_ms,
    part,
    pay,
    ref,
    submit,
    test_accounts,
    time,
    words,
)

WINDOW = 20


def story(net):
    net.init(4, "--accounts", 20, "--window-blocks", WINDOW)
    net.up()
    opener, receiver, bystander = test_accounts(net, 3)

    def last_valid():
        return net.height() + WINDOW - 1

    def dated_account():
        new = Account(opener.network, dated=True)
        if words(insist(0, [opener.opening(last_valid(), new, 10**8)])) != {"Settled": 1}:
            raise Setup("no dated account")
        return new

    def dated(created):
        return NONE if CONTROL else details(created)

    def at_each_node(send, nodes=4):
        with ThreadPoolExecutor(4) as pool:
            return list(pool.map(lambda i: ",".join(words(send(i))), range(nodes)))

    def judge(what, answers):
        ready = [net.get(i, "/readyz")[0] for i in range(4)]
        others = at_each_node(
            lambda i: submit(
                i, [bystander.order(last_valid(), pay(receiver.id, 1))], source="127.0.0.5"
            )
        )
        print(f"{what}: {answers}\n  /readyz: {ready}\n  another account's payments: {others}")
        return (
            [f"after {what}, {others.count('stalled')} of 4 nodes refuse another account"]
            if "stalled" in others
            else []
        )

    payer, created = dated_account(), now_ms()
    first = insist(0, [payer.order(last_valid(), pay(receiver.id, 1), extra=details(created))])[0][
        1
    ]
    late = [
        payer.order(first + WINDOW + 10, pay(receiver.id, 1), extra=dated(created - 1))
        for _ in range(2)
    ]
    net.until("the floor is about to rise", lambda: net.height() >= first + WINDOW - 1)
    # It must come between a lane's last batch for a block and that block's commit. A late block widens that moment.
    net.pause(2), net.pause(3)
    time.sleep(0.55)
    Timer(0.15, lambda: (net.wake(2), net.wake(3))).start()
    answers = at_each_node(lambda i: submit(i, [late[i]]), nodes=2)
    wrong = judge("a payment that becomes too old", answers)

    if net.get(0, "/v1/register?asset=0")[0] == 200:
        net.blocks(12)
        holder = dated_account()

        def holds(count):
            rows = [
                (ref(), dated(now_ms()), part(hold(receiver.id, 1, 10_000))) for _ in range(count)
            ]
            return holder.dispatch(last_valid(), rows)

        for last in [256] * 7 + [255]:
            if set(words(insist(0, [holds(256) for _ in range(63)] + [holds(last)]))) != {"Held"}:
                raise Setup("the holds were not made")
        net.blocks(3)
        wrong += judge("a hold that finds no room", at_each_node(lambda i: submit(i, [holds(1)])))
    return "; ".join(wrong)


main(story)
