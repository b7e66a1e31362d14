# Keys outside the node

**Problem.** A bank will not keep a validator's keys in files on a machine that faces the network, and a standby with a copy of those
files is a second validator that can equivocate.

## What travels

| Option | Outcome |
|---|---|
| A request type for each kind of statement | It repeats nine structures that live in four crates, and each must encode exactly as the original does |
| **The bytes that are signed, which the signer decodes** | Chosen. They start with the name of their kind, so the signer has one table of kinds and roles, and decodes the two on which it decides: votes and control messages |

A key in a signer or a token is a `SecretKey` like any other, so consensus, the mesh, readiness and the operators' commands have one path.
The cost is that signing can now fail. Making every constructor of a signed value return an error would have touched several hundred
calls, nearly all with keys in memory. `try_signing` wraps the dozen that can meet a remote key, and a failure outside it panics.

## What it costs

Two networks of four hybrid validators ran side by side on one busy machine, at 300 transfers/s for 60 s, in a development build. In one,
every validator had a signer behind a relay that added at least 2 ms to a round trip. The median wait was 341 ms against 320, and the p99
594 against 568, or 4.5% more. The aim was 3%. A block waits for three signatures in a row, each with a round trip and a sync of the guard,
and the consensus thread waits meanwhile. Signing off that thread, and a prepare vote in the proposal's round trip, have not been tried.

## The guard and the standby

The guard is the node's own signing record, opened by the signer: it already keeps two heights, survives torn writes and notices damage.

A standby that is given the lease restarts by `exec`. Joining in place would have needed a second way into the rules for a returning
validator, which are the hardest ones. The node that loses the lease restarts too, so that its links stop counting as the validator's.

Four validators on one busy machine, a block every 100 ms, one run. The time runs from the fault until two more blocks have committed
with the standby voting:

| The active node is | The chain moves without it | The chain needs it |
|---|---|---|
| Killed | 0.7 s | 3.0 s |
| Paused | 2.5 s | 5.5 s |
| Cut off from the signer | 2.7 s | 5.4 s |

A silent fault costs the lease of 2 s, and a stalled chain the 2.2 s that any restarted node waits before it trusts its record.

That wait protects a node from a record that was rolled back, which a guard already rules out. So a process that has merged its record with
the guard's now signs as soon as a quorum has answered (rule R9). Shortening the lease instead would have made a hiccup a takeover.

**What went wrong.** A signature that failed left the core without keys until the next height, which in a stall never comes. The node now
hands its keys in again after any failure. And a standby is not vouched for as caught up while the chain has no weight to spare, since
its own validator's answer does not count for it. It still takes over.

**A cost that remains.** The signer syncs a vote before the node does. A node that dies between the two finds a vote in the guard that its
record lacks, and counts as having a lost record, though only for that height's certificates. It is not held back for that, unless its peers lack a quorum of voters too: if a third of
the weight loses power in those milliseconds together, their operators must run `resume`.

## In the simulator

The guard, the lease and the node's side of it now have no socket or clock, and the seeds run them. They found that a standby which had once
resumed in a stall adopted the active node's votes and cleared its mark at once, so it took over with a record that looked whole. The mark now
outlasts the height of any adopted vote.

At first rule R9 wanted all its answers from one height, as the rule for a stall does. In 6 of 7,500 seeds they straddled two, nobody was asked
again, and the takeover took over 5 s. Any height that the node has reached will do.
