# Signers prepared a block that no node had stored

**Found by** a tester of the core, in a random run with a full disk and takeovers. Release 0.4.0 has it too.

**How it showed.** All nodes and signers crashed just after the signers had signed their prepare votes. The leader came back with an empty disk, or its standby took over. All four validators said that they voted, and no block came. No restart ended the halt.

**Cause.** A block shared one sync with the vote on it, and the vote is signed before that sync. With key files nothing leaves the process until then. But a signer's guard keeps the vote, and gives it to the node's next start, which repeats it. So a block was prepared by a quorum and held by nobody.

**Fix.** If the keys are in a signer, a block and its batches are synced before any vote of the same write is asked for.

**Cost.** One more sync for such a node, in a block whose batches were on its disk already. Keys that sign slowly pay it too, where it is small beside the signature.

**Test.** The tester's script, adapted to kill whatever the nodes have written, halts the build before the fix and passes with it, with a standby and with a wiped leader. The repository has `a_signer_is_asked_for_no_vote_before_the_blocks_contents_are_on_disk`.
