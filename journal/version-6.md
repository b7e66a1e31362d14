# Protocol version 6

**Problem.** Several bugs were verdicts of the chain itself. Old blocks must keep their verdicts, and nodes of 0.4.0 run beside newer ones, so no build can change a rule of version 5.
Refusals in a node's API help against mistakes, but a faulty validator or a thief runs a node of its own.

**Decision.** One small version holds only such corrections. It adds no order, no message and no field of the state, and one tag of a refusal. So a verifier only has to allow its number.

| `Rule` | It mends |
|---|---|
| `FirmApprovals` | [A thief withdrew the approval of its victim's new keys](bugs/thief-cancelled-the-replacement.md) |
| `DeclinedKeys` | [A lost key took force](bugs/declined-keys-took-force.md) |
| `LoneRotations` | [A failing proposal held rotations up](bugs/failing-proposal-held-rotations-up.md) |
| `HonouredQuotas` | [A lower limit overbooked the quotas](bugs/quotas-overbooked.md) |
| `ReservedHolds` | [One party took all holds](bugs/one-party-took-all-holds.md) |
| `BoundedLog` | [A mixed bulk passed the limits on the log](bugs/block-that-no-node-could-replay.md) |
| `BoundedReferences` | [Full blocks took 25 GB](bugs/full-blocks-took-25-gigabytes.md) |

## Why an amended committee is safe

`DeclinedKeys` is the one rule by which the committee that takes over is not the one that was accepted. It changes only the keys of members that have not accepted, and no weight.
So the quorum that has accepted can sign just as it said. Verifiers follow the header's `next_committee`, and nodes use the candidate's hash only in their answers.
Stolen keys can now keep a rotation from taking effect, by a decline. They could already do so by a registration of their own, and the remedy for theft is a replacement, which is never amended.

## New networks start on it

Release 0.4.0 refuses a version that it does not know, in its clients too. Its program and its Python client both said so for a new genesis, and its program for a raised network.
The default could have stayed at 5, but every new network would then have these bugs until someone thought of a proposal. So the changelog has the step, as it had for version 5.

The data directory's fence rises with the first committee of version 6, and a damaged one is mended to the newest committee's level. Otherwise a refused start of 0.3 would [cost the signing record](bugs/old-build-rewrites-the-record.md).

## What was left out

| Option | Why not |
|---|---|
| Quotas for holds, the log and the common room that follow each account's opener | Nothing else protects accounts that are not in genesis. But it adds a field to every account, and so to leaves, proofs, snapshots and both clients |
| Letting only accounts of genesis open others | It stops programs that follow the manual. Operators can already list the openers |
| Nodes of version 5 declining an overbooked limit | Openings in the last blocks would still pass, and a decline says that a node lacks keys or links |

## Wrong guesses

- A first draft capped a block at a fixed 327,680 outcomes. That bounded the memory only for the default window.
- It also closed every open proposal whose deadline fell in the epoch that a failed one had left to rotations. An urgent replacement of keys could have used that very epoch.
- It kept the present committee if an amendment left nothing to change. That exception saved only one handover, and every judge would have needed it too.
- It left governance's count of accounts at 0 after a restart, until the next block. Execution was right, but a node in a halt would have told operators otherwise.
- The simulator's judge first checked only that no overbooked limit takes force. One fresh seed in about 2,500 then failed, because it expected every accepted candidate to take over. It now works that refusal out from its own books.

## How it was checked

Each rule's story also runs on version 5, where it is expected to fail. The simulator's seeds start on version 6 or rise to it, and its judge works out amendments, approvals and quotas by itself.
The independent check raises a network from 5 to 6 under faults. `golden/chains/recorded-6` pins a real network's blocks.

A network with two nodes of 0.4.0 and two new ones postponed the raise. With three new ones it activated. The last old node stopped with a clear error, and voted again once it was upgraded.
