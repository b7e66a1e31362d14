# How the schedule changes

**Problem.** A switch of suite that leaves a third of the weight unable to sign halts the chain, and no
block can undo it. So the gate must know what running processes can do, not what was once registered.
And every binary must reach the same verdict, also one that has never heard of the new scheme.

**Choices.**

- *Readiness names keys one by one.* A report proves a set of keys, and the cut-off asks whether every
  key that the new committee would hold was proved since the last cut-off. A sketch on paper hashed the
  whole set. A validator with a rotation and a proposal under way then needed two reports that
  contradicted each other, and one that lacked only its rotated key could not be ready at all.
- *A refusal is committed and uses up its sequence number.* Only a message that is badly authorized or
  out of sequence is dropped, so nobody can replay a refused one when it would pass. A node refuses at
  the door what a dry run refuses, so honest mistakes cost no block space.
- *A newcomer gets its id at approval, and reports with the proposed keys.* Otherwise it could never
  count as ready, and adding a fifth validator to four could not meet the default `min_ready`. The same
  rule serves a validator whose keys are being replaced.
- *A second proposal replaces its proposer's first.* Refusing it would lock a validator out for a week
  over a typing error, unless two thirds bothered to cancel.
- *A late proposal is postponed, not refused*, as a late approval is. The default height leaves nine
  blocks before the cut-off for the proposal, the approvals and the reports.
- *Every key that was ever used is remembered*, as 32 bytes. That one set refuses duplicates, rotation
  back to an old key, and the keys of a dropped scheme. [Growth](growth.md) says how it is kept.

**Cost.** From `cargo run --release -p keyturn-ledger --example governance`, three runs, on one core of a
32-core machine that other builds were loading heavily:

| One block | Time |
|---|---|
| No control message, 150 or 500 validators, leaders included | 15-16 µs, 44-45 µs |
| 150 registrations of ML-DSA-65 keys | 16 ms |
| 150 approvals | 5 ms |
| 150 readiness reports at once | 18-19 ms |
| The same reports, spread over seven blocks | at most 3.3 ms |

A block is executed by its leader and then by each voter, so these times count twice in a wait. Nodes
therefore take turns to report while the cut-off is more than six blocks away. Signatures of control
messages are checked one by one and also on replay: a batched or unchecked path would be a second path,
for a few blocks a migration.

**Wrong guess.** Clearing readiness at each postponement is right for the gate, but would have made
`schedule show` say that nobody was ready for the next few blocks, which is just when an operator looks.
The view now keeps the last count until a node has had time to report again.

**Open.** A thief with a validator's keys can use up its sequence numbers, and so keep the rightful node's
report out. The replacement then needs a `min_ready` that the others can meet alone.
