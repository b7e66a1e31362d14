# `restore` called a good last copy useless

**Found by** a tester of archives.

**How it showed.** A node with `signature_blocks` was exported, and restored from that export. `restore` failed, and said that the node needs a peer. The node started and paid with none.
A second tester got the same failure from a whole archive, since `restore` itself had left out the signatures below a snapshot that it then passed over.

**Cause.** It required the signatures of every body that a start executes. A start has long needed none. A planted bug even held that rule in place.

**Fix.** It requires only the bodies, reports `signatures_from`, and warns. The simulator holds it to that report, and the planted bug is now a false report.

**Test.** `a_node_is_restored_from_bodies_that_lack_their_signatures`.

**Cost.** None.
