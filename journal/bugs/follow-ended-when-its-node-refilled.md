# Both clients' `follow` ended when their node came back by a snapshot

**Found by** a tester of clients.

**How it showed.** The only named node started with an empty disk. The followers had waited through the downtime, and then ended with `pruned`, moments before the node had the blocks again.

**Cause.** A node says `pruned` also of blocks that it is still fetching, and `follow` took that as final.

**Fix.** A follower that has once caught up warns and tries again. One that meets `pruned` at its start still ends, since its cursor is then most likely too old.

**Test.** `no_refusal_ends_a_running_follower`, in Rust and in Python.

**Cost.** If the blocks are gone for good, a running follower warns until it is stopped.
