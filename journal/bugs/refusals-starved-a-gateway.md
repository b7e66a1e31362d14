# An overloaded gateway spent its time on refusals

**Found by** a run of `keyturn load` against a gateway on one core, over HTTP/2: 3,000 payments a second, with a burst of 35,000 for 8 s. Once its 32,768 places were full, it paid 2,000 to 4,000 a second, where it could pay over 11,000.

**Cause.** A further request got 429 at once, and its caller repeated it half a second later. A refusal costs about half as much as a payment, so the repeats took most of the core from the payments that would have made room.

**Fix.** A request to pay waits up to 2 s for a place, before its body is read. Most then get one, and a caller can be refused only once in that time.

| Build | Refusals | p99, s | Backlog gone at, s |
|---|---|---|---|
| Before | 498,295 | 46.7 | 62 |
| Before, a release build | 891,550 | 35.4 | 49 |
| A wait of 5 s | 0 | 17.4 | 39 |
| A wait of 2 s | 4,580 | 9.9 | 26 |

Each row is one run on a shared machine, whose load varied, so only the large differences count. The release build ran last, on the quietest machine. All 376,000 payments settled in each run. Two seconds were chosen since a caller with other copies hears sooner that this one is full.

**Cost.** That 429 comes two seconds later.

**Test.** `a_payment_past_the_limit_waits_for_a_place_before_it_hears_busy`.

## What remains

Over HTTP/1.1 the limit on connections comes first, and [a request costs more once many are open](../gateway.md#20000-a-second-over-http11). Holding a refusal back does not help there, since the connection is needed for newcomers.
With a limit of 6,000 files, such a gateway said `busy`, kept paying 4,000 to 5,000 a second, and caught up. The case of 20,000 a second on two cores could not be run, since the machine allowed only 20,000 open files. That rate has no test, because it is a matter of the processor's speed.

What a server does once it is that far behind has one. A node with room for 32 connections was paused while 120 payers sent their requests. In eight runs it then closed 81 to 88 of them unanswered, since it accepts faster than it reads, and a connection that is not yet read counts as quiet.
A gateway has the same server. Such a payer repeats its request, and loses only time. A grace for new connections was not tried, since idle callers could use it to keep payers out.
