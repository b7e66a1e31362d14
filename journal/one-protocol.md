# Votes only from protocol version 6 on

**Problem.** Release 0.4.1 could run versions 1 to 6. The earlier ones have known forks and double payments, and each needed rules of its own in the replica, the mempool and the clients.
Worse, many tests ran on them: three seeds in ten, several stories, and nearly all tests of certificates and governance were on version 1. But all that any release stored must still open, and a node must be able to go back.

## Where the gate is

| Option | Why not |
|---|---|
| Refuse to start on an old version | A validator that slept through the raise, and every new node of an upgraded network, starts on an old version and must replay past it |
| Refuse in the replica, beside each kind of message | There are several such places, and a missed one is a vote |
| **Refuse where the core asks for a signature, and where a lane ticks** | Chosen. Both go by the open height's committee, so the node votes from the very block of the raise |

## Going back

This release's signing record has a format that 0.4.1 refuses. A node that was upgraded too early wrote it at its start, and after a crash could not go back.

| Option | Why not |
|---|---|
| Turn it back at a clean stop | That was there already, and does not help after a kill |
| Start without the record, and start again at the raise | A second way to start, for one moment of a node's life |
| **Keep the old format until the first vote** | Chosen. `SigningRecord::open_for_old_chain` |

## Fixtures

Recorded homes of each version, before, at and after each raise, would have been dozens of directories that nobody can make again once 0.4.1 stops building.
The tests instead run the real 0.4.1, and hand its nodes to this build. That costs a dependency: about 45 more tests are ignored without that release. The homes in `golden/` still open with no vote.

## What went

| Item | Lines removed | Added |
|---|---|---|
| Voting on median times, and holding payments back until the time caught up | 437 | 15 |
| Listing keys that a node has seen at work | 149 | 15 |
| Rationing new accounts at admission | 125 | 38 |
| The guards for a change that nobody accepts | 123 | 22 |
| Talking to signers, nodes and commands of release 0.3 | 31 | 11 |
| The gate itself, with `upgrade-check` | 38 | 233 |

These are lines outside the tests and the lab.

## What stays

| Kept | Why |
|---|---|
| The rules for a vacant seat | Every network has vacant seats for its first blocks, and for longer if leaders keep claims out. The stories that ran on version 1 now lose all claims instead, as does a tenth of the seeds |
| Every old rule of `chain`, `ledger` and `governance` | Old blocks keep their verdicts |
| Bodies with signatures inside, and `/v1/accounts/{id}/sent` | Nodes serve old history, and wallets need their orders from before the raise |
| `time_is_behind` in the status, always false | The commands of 0.4.1 need the field |

## What the move to version 6 showed

- In a bare quorum with two wrong clocks, blocks took 205 s where the story allows 165. It had passed only on the median rule. It was an expected failure until [a voter in doubt waited less](fewer-remedies.md#two-wrong-clocks).
- Six expected failures passed, since they were about old versions alone.
- Half of the simulated thief's orders were long ones of version 4, which version 5 voids whatever their signatures. They tested nothing on a new network.
- `lying_lanes_seldom…` had once given 49 against its limit of 36 on version 6. It passed with no change of its own, on a build whose lanes had changed since. The cause of the 49 is unknown.
