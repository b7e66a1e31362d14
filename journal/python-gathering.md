# Gathering concurrent payments in Python

**Problem.** Each call of `Client.pay` read the account, asked whether the receiver is frozen, signed, and sent its own request. A bank's threads reached 42 payments/s that way on release 0.3, and the aim is 500.

**Decision.** The first caller leads a group, and the others join it while the leader reads the account. The leader sends all as bulks, and each caller takes its own result.

| Option | Why not |
|---|---|
| A background thread for each wallet | It is gone in the child of a `fork`, and goes on sending after an interrupt |
| A limit on groups under way | The calls beyond it would wait a whole block |
| Giving every member the group's error | One call's wrong `created` would fail all. Only errors that a retry can cure are shared. After any other, each member pays alone, and knows what the group has sent for it |

A dated payment whose `created` is far from the clock pays alone, since it may need a search or a wait. So does one under a freshly drawn reference, whose search covers no other, and any before protocol version 5.

**Steps.** `tools/bench_paying.py` paid 40 receivers from one lattice account, on four validators of a machine with a load near 90. Each figure is one run of 1,000 threads.

| Step | Payments/s | Processor time each |
|---|---|---|
| Groups alone | 210 | 2.7 ms |
| One request about frozen receivers for a group, and not one for each receiver | 278 | 1.9 ms |
| At most eight groups in a block's time | 689 | 0.6 ms |

**Wrong guess.** Groups were expected to grow by themselves under load, since a busy client reads the account more slowly. They grew too little: requests still took a quarter of the samples of a profile.
