# `restore` took a forged history, and refused true ones

**Found by** a tester of history, one who followed the leads, and a tester of operators' tools.

**How it showed.** A wiped node with a hybrid anchor was restored from a history that only the retired classical keys had signed, and then exited at every start. A fresh checkpoint, or an export that ended before a handover, was refused,
with the advice to remove `data/`, which holds the signing record. And a node that keeps all bodies or certificates got few or none of them.

**Cause.** `restore` looked only at the checkpoint, after it had written all headers, and took "beyond the end" for "another block". It fetched what a start needs, and not what the retention keeps.

**Fix.** It first follows the history to the anchor and the checkpoint, and keeps nothing. An archive that ends before the anchor passes only if the anchor's own committee sealed its end. A checkpoint beyond the end is left to the node, which serves nothing until a peer shows it.
A last epoch with no handover after it is left to peers. It takes all bodies and certificates that the retention keeps, and an earlier snapshot if the newest is damaged.

**Tests.** Those of `crates/keyturn/tests/cli/archives/restoring.rs`.

**Cost.** Headers up to the anchor are verified twice. A node that keeps all bodies takes as long as their download, though it can start once the newest are there.
