# Gathering payments

**Problem.** A bank makes single payments, each for a caller that waits. Through release 0.3's own calls, one account made 2 to 217 a second: each took a search, a signature and a proof of the account.
A lattice signature also costs every validator 3.3 KB and 55 µs, so forty banks must not sign singly.

**Decision.** A `Teller` queues calls and cuts the queue into bulks. It pays each bulk through the loop that pays a file, so there is one place that signs, signs again and judges an answer.
It adds only what a long life needs: calls for one payment share it, a rival under the same reference waits its turn, keys are read again when nodes call a signature forged, and 32,768 calls is the limit.
It writes nothing but the list of earlier orders. A second paying loop with a task for each payment was rejected on paper, since it would have repeated the rules for the raise and for dated accounts.

These are three runs each of `pay_concurrently`, for 10 s on two cores of a quiet machine, with no delay on the network.

| Build and rate | Settled | p99, ms |
|---|---|---|
| Before the teller (057a788f), 5,000/s | 7,414 of 50,000 once. Twice it had not ended after 30 s | 21,000 |
| With it, 5,000/s | All | 539, 536, 535 |
| With it, 30,000/s | All | 648, 621, 626 |

## When a bulk leaves

No node says when a block closes, and the moment differs by entry node. But it lies between the last bulk that made one block and the first that did not. Around that moment a bulk leaves every 10 ms, and otherwise every 75 ms, with blocks of 500 ms.
A full bulk leaves at once, and so does a payment that comes alone. If slow nodes blur that moment, [only four bulks leave around it](national-run.md#why-the-gateways-were-slow).

These are three runs each of `pay_concurrently`: 1,600 lattice payments a second for 10 s, on four validators of a development build, on a busy machine. The fixed pauses are the same code with both of its limits set to one value.

| Pause between bulks | Bulks | p99, ms | The client's processor, s |
|---|---|---|---|
| None | 14,609 to 14,735 | 580 to 621 | 6.8 to 7.4 |
| 10 ms | 844 to 866 | 568 to 586 | 1.7 to 1.8 |
| 75 ms | 132 | 614 to 635 | 1.1 |
| **Learnt** | 267 to 273 | 560 to 568 | 1.2 to 1.3 |

The longest pause is the most that a wrong guess can add, as after a dead leader. One bulk a block would save a few more signatures, and could then cost a whole block.

## The earlier references

A bulk of an account from before version 5 looks up about 1,500 spellings in [that list](paying-without-state.md). With 4 million orders this took 78 ms on the list's pages, which would hold a core to 3,300 payments a second.
So after 1,024 payments a teller reads the list once, in 0.6 s, and keeps eight bytes of each reference. The same look-up then took 1.6 ms. Each is one run.

## One payment must not hold up its bulk

- A payment that may be in that list, or whose `created` is far from now, goes in a bulk apart, since it may need a search.
- The client used to give a node's refusal of one member to every member that was still open. The others are now signed again.
- The search for an old dated payment read the statement up to the tip. It now ends once the payment is found, or a window after any outcome that was created no earlier, by which time the floor has passed it.

## Limits

- Before version 5 a teller pays one list at a time, each after a search of all the account's orders.
- A teller does not ask the log for former spellings, which would cost each bulk a round trip. Only a file's quoted cell, or an order of release 0.1 that was under way at the raise, can put one there.
- Two tellers on different machines can sign the very same order at the same moment, one time in 76, and then both say that it is not `earlier`.
- After a rekey, the bulks under way are refused three times before the keys are read again, which takes a block or two.
- A dated rival with another `created` gives `Conflict` if its hold outlasts the signed attempt, and otherwise `Reused`. In both cases the same call pays once that hold has lapsed, since it is another payment.

**Tests.** `wallets::teller`, and those of `pay/teller`.
