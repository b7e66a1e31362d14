# What a guess learns from a closed network

**Problem.** [Closure](closing.md) hid each result of a forged order, and a tester still read amounts from the frames of the answer. So the rule became stricter: no answer, frame or delay may depend on the ledger before the caller has shown a right.

## Orders

| Option | Why not |
|---|---|
| Merge all errors into one frame | The frame of a true guess would still come sooner, and in a halt with another code |
| Demand a token for every order | Whoever submits another's signed order has none, and clients of 0.5.0 fetch theirs only meanwhile |
| Verify first inside admission | A block answers a waiting order before its check, and each of those paths would need a guard |
| **Verify before admission** | An order without its sender's token is checked against that sender's present keys, with no look at any reference. Admission remembers the verdict |

Only the last was built. Keys that are frozen or locked count as none, since a thief or a forger may have them. A node that is a block behind would refuse a new account's first order, so a failure waits for the read barrier and is judged again.

## Time

A signature is verified only if its account exists, and only a transfer's block tells whom it concerns. Decoy keys would have to copy every form of joint account. So a refusal waits for a time that follows from the request alone, or for the next double of that.
`/v1/facts` needs no wait, since a request shows whom each fact may concern, and the log is now asked only about the caller's own.

`measure_the_time_of_true_and_false_guesses` asks each question with another account's token, on loopback, at one of two validators. The table has the medians for a false and a true guess, and how often the true one took longer. Chance is 50%, and a run strays from that by about 3 points with 200 pairs and 2 with 400.
Release 0.5.0 had 200 pairs and a release build. This one had 400 pairs and a test build. The machine's load was 70 to 140 on 32 cores, so these runs rule out only large differences.

| Guess | 0.5.0 | | Now | |
|---|---|---|---|---|
| An amount, among 100 forged orders | 31.5, 30.1 ms | 48% | 27.9, 27.8 ms | 47% |
| A reference, likewise | 26.5, 29.6 ms | 55% | 28.2, 28.2 ms | 52% |
| Whether their sender exists | 14.8, 21.0 ms | 64% | 27.6, 27.6 ms | 54% |
| The same in JSON | 15.4, 22.7 ms | 67% | 27.9, 27.9 ms | 49% |
| A transfer's id | 8.3, 8.4 ms | 52% | 21.5, 21.5 ms | 52% |
| A hold's id | 17.2, 17.2 ms | 51% | 17.3, 17.4 ms | 52% |
| That id 256 times, at `/v1/holds` | 79, 86 µs | 68% | 1.46, 1.45 ms | 48% |
| 256 facts | 8.4, 8.8 ms | 57% | 222, 213 µs | 49% |
| A pass with an account's public keys | 8.4, 8.5 ms | 58% | 22.3, 22.3 ms | 48% |
| An account's id, on its eight routes | 50 to 58 µs | 48 to 53% | 40 to 67 µs | 47 to 50% |

Two guesses of mine were wrong. I left `/v1/holds` without a wait, as too quick to tell, and it gave 64%. And the first wait used the runtime's timer, with which a pass gave 59% and then 56%.
That timer sleeps for whole milliseconds from the end of the work, and so keeps the work's fraction of one. A thread now sleeps for the last 3 ms.

## What is left

A block that takes over 20 ms to read, as from an archive, makes a true guess of a transfer's id slower. That was not measured. A longer wait would slow every honest miss. A caller can also time other requests while the node verifies its forgeries, which may show whether an account exists.
