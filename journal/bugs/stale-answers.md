# Nodes denied payments that had receipts

Three testers found it, and part was a known limit. A node gave an old balance with 200, and 404 for an acknowledged payment: for the first seconds of a cut, on waking from a pause,
and with no end beside held-back nodes or after a validator had moved to the other side of a cut.

The API refused only if the replica's last status said "cut off". That status has no age, a timer sets it, and it took a validator that is heard here for one that cannot vote elsewhere.

A node now refuses in every stall, and otherwise passes [a barrier](../read-barrier.md) before it gives state as current or says "not found". The plan was to bound the age of the status first.
That was dropped, since blocks that waited in the sockets renew the status, and the barrier covers both. A rejection that is looked up by reference claims to be the newest, so it needs the barrier too.

Tests: `crates/keyturn/tests/api/current.rs`, and those of `runtime/barrier`. Three of the first four fail on the last release. The one that reads at once after each receipt
passes there too, since loopback leaves too short a gap, so only the unit tests force a block that is in its last phase. A test that expected a balance in a plain halt now expects `stalled`, and the balance with `stale=true`.

Cost: that of the barrier, and reads in a halt need `stale=true`. Submissions are still kept in a halt. So a node that hears a moved validator's old process holds one for 30 s before it says `undecided`.
