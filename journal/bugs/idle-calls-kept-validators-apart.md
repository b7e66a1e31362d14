# A stranger's calls kept validators apart

**Found by** a tester of limits and floods. One address opened 400 empty connections a second to each validator. Links that were lost then never came back, and the chain halted.

**Cause.** A node took 200 connections a second from the kernel, whoever had made them. The kernel's queue then took longer to pass than a caller waits.

The same mistake, first come first served, was in three more places. Each would have let the stranger go on with a little more work.

| Queue | How one address filled it |
|---|---|
| The room for 512 handshakes, whose oldest made way | Open connections pushed a validator's out |
| The four costly steps of a turn, which went to the oldest links | Connections that send one byte at a time took them all, also from the links that the node had dialled |
| The signatures that wait for a signer | Whole handshakes put up to 512 before a validator's |

**Fix.** The kernel's queue is emptied at once. A call is charged only when its first bytes are read, and one that has hung up costs nothing. All four queues serve addresses in turn, by one function.
An address is an IPv4 address or an IPv6 /64, and the node's own calls have turns of their own. Nothing is signed for a link that has closed.

| Option | Why not |
|---|---|
| A fixed limit for each address | Many validators can share one, and 64 that restart on one machine would wait for no reason |
| Room that is kept for validators' known addresses | A validator that has moved is the one that must get in |
| A cursor over the addresses | Each queue would need its own. A random order needs no state |

**What is left.** A stranger at the same address as a validator, as behind a proxy that hides addresses, shares that validator's turns. Its empty calls still cost nothing. Many addresses together get many turns.
A flood that is faster than one thread can close connections fills the kernel's queue as before.

**Cost.** Under a flood the mesh's thread now spends time on closing connections, at most 64 between two looks at the votes.

**Tests.** The four of `crates/mesh/src/tests/floods.rs`, one for each queue. All failed before the fix.
