# Every node signs through one guard

**The problem.** There were two ways to a vote's signature. A node with key files signed inside the consensus core, and wrote the vote afterwards. A node with a signer made a network call inside the core, and the signer
judged the request by code of its own. So a slow signer held up the thread that also reads every link, for up to a second. The two also opened their records by separate code, which no simulator ran.
[Seats](../docs/specification/seats.md) need an id that is stored with the votes, and it would have had to be built twice.

**What is built.** The core emits `Action::Sign`, and is later told `Signed`, `Unsigned` or `Refused`. A statement binds it from the moment that it asks. The log's thread runs `storage::Guard`: the pure verdict, the keys, and one write.
A signer runs the same type. Behind a signer the two stand in a row, and the signer's ids count. The mesh has link proofs signed on a thread of their own if a signer has the keys.
`store/src/opening.rs` says what a start makes of the record that it finds, and both simulators call it.

## Where to sign

| Option | Cost on a local vote's path | |
|---|---|---|
| A thread for the guard, before the log's | One more hop | Not built |
| A guard with a file of its own, as in a signer | One more sync | Not built |
| Return the vote to the replica, which then sends it | One more turn of the replica | Not built |
| Sign on the log's thread, with the receivers chosen beforehand | No hop and no sync. A signature no longer overlaps the write before it | Chosen |

The timed simulator shows no difference. No real machines were timed.

| `keyturn-lab predict` | Before | After |
|---|---|---|
| `calm --validators 64 --seconds 3`: ms to the decision, mean and range of 8 seeds' medians | 166.6 (164 to 169) | 167.0 (165 to 170) |
| `overload --validators 7 --seconds 24 --rate 9000 --accounts lattice`: receipts a second, 36 seeds | 4,432 (3,583 to 5,359) | 4,421 (3,842 to 4,875) |

The first eight seeds of the overload gave 4,448 and 4,276, and I suspected a real loss. It was noise. That story had held one seed to 4,000, which 2 of 36 seeds missed before the change and 4 after it. It now holds the mean of four seeds to the same limit.

## Where the ids are stored

Each start writes a new file anyway, so its ids go in the first page, at no further sync. Two things change while it runs: which id it last voted under, and whether it has dropped the earlier ones. The first page cannot be written again without the risk of tearing it,
so those few bytes end every later frame. All ids in every frame would have taken a hybrid vote from one page to two.

Release 0.3 ignores the ids, and writes a file with none. It takes a record whose frames have that ending for damaged, and so for lost, which is the safe reading. On protocol version 4, frames have it only in a run that has found its record to lack votes.

## The signer's link

A vote's warrant travels where a digest's fields already did, and a signer of release 0.3 ignores it there. Only the reply with the guard's ids is new, so the link is `keyturn-signer/3` beside `/2`.
A node restarts whenever its signer has, so ids never change under a running core.

## What failed

- **A failure can be reported after its remedy.** The thread that renews the lease gives the keys anew after a failed signature, and can overtake the log's report of that failure. The core would then have waited for keys that had come already.
  So it notes whether the keys have changed since it asked.
- **A refusal is no failure.** Taken as a missing key, it would stop a local node until the next height. Dropped, it would be asked for in a loop. It is asked for again only under another warrant.
- **The simulator found an assumption at once.** It had marked every copy as lost. With the real opening, a backup from before the first vote resumed at the first block, and signed twice. The guarantees list that case, so the simulator now excuses it, at height 1 alone.
- **A proof that was queued outside `Mesh::step` silenced its link,** since only that function notes that a link has something to write. The links died after 5 s and came back, so only one slow test showed it.

## What is left

- Before version 5, the executor signs its report of readiness itself, and can wait a second for a signer.
- A signer drops its earlier ids when its node is shown a vote that the guard lacks. It is not told when the node only hears a rival's answer, or has lost a block.
