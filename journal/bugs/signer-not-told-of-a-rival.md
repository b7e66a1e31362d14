# A signer was not told that its guard had been found out

A tester of the known limits showed it on real processes.

**How it showed.** A node and its signer were cloned in a halt. The clone heard the first one vote, and stopped. After a restart of the cloned node alone it signed, and replaced a block with a receipt.

**Cause.** Rule S3 has three findings, and the node told its signer only of a lacking vote. For a rival or a lost block it dropped its own list of ids, and the next start took them from the signer again.

**Fix.** The one function that acts on all three now also sets what the node tells its signer.

**Left.** The node tells at its next renewal, within a fifth of a second. If it dies first, or a standby reaches a rolled-back signer before any node with later votes, that is a [rollback with no trace](../rollbacks-with-no-trace.md).

**Test.** `a_node_that_hears_a_rival_vote_has_that_to_tell_its_signer`.
