# The governance rules of protocol version 3

**Problem.** In the hybrid era, a validator that had missed the activation could register its lattice key with its Ed25519 key
alone, for ever. A test that gave a forger the Ed25519 secrets took every laggard's seat that way. Closing that needs a way back for
honest laggards, and the same way serves frozen accounts.

## Where the window lives

| Option | Why not, or why |
|---|---|
| In the state | Links and light clients see only committees, so the mesh would go on giving slots to old keys |
| In every committee of version 3 | The released build derives the activating committee itself, half an epoch early. Other bytes would make it stop at the cut-off on a wrong state root, and its clients say "malformed", where they now say "upgrade" |
| **In every one but the first** | Chosen. The first has the old bytes and a default window. The rest carry terms behind a version of 0, which no committee has |

The state does the same: it gets a policy only when a proposal first sets one, so a snapshot that the released build took at the last
block before the activation still opens.

A first draft kept one end for the window, which a later proposal overwrote. Adding a third scheme would then have given the laggards of
the second a new window under Ed25519 alone. Now a change of suite ends the window before it. Links had the same hole, and so look for
the newest closed window among recent committees, not only at the newest committee.

## A stolen key during a postponed migration

A second slot for replacements would have doubled readiness, the view and the cut-off's rule. The replacement instead pushes the
migration back among the open proposals, where its approvals seat it again. That needed two more rules: a replacement voids nothing,
and a proposer cannot replace a proposal that a quorum has approved, or the thief could have withdrawn the migration.

**Wrong guess.** At first only a replacement that was due no later than the migration went first. The first test showed that this is the
rare case: a new proposal's default height is an epoch later than a postponed one's, so the migration would have locked in with the
thief's lattice key.

## One list of grants

A set of roots would need a rule to revoke one and a bound on their number. One list, which the next replaces, has neither, and costs
operators only that they carry over unclaimed rows. The chain holds just the root, so `schedule approve` insists on the list.

## Caps on control messages

A plain cap on a block's count would let a third of the validators, with four messages each, crowd out every readiness report. So the cap
spares each validator's first message. A proposal adds at most 16 validators, since one message could otherwise hold over 500 Ed25519 proofs.

## A rule that nearly halted the chain

Version 3 refuses ML-DSA keys for which anyone can sign. The rule first went into the one function that says whether a key is acceptable.
A review of the specification found that one validator could register such a key beforehand, and so make the activating committee invalid
for every verifier. A rule that comes later now applies only to keys that come later.

## Changing the block time

Four hybrid validators on one busy machine, at 300 transfers/s in a development build, one run:

| | Median wait, ms | p99 | Longest gap |
|---|---|---|---|
| While 500 ms became 250 | 234 | 561 | 528 |
| At 250 ms | 182 | 309 | 278 |
| While it was put back | 261 | 559 | 536 |
| At 500 ms | 315 | 562 | 539 |
