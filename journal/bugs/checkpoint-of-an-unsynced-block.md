# A node wrote a checkpoint of a block that no disk held yet

**Found by** a tester of power cuts.

**How it showed.** All nodes lost power while the last classical block was being synced. Each had already written `genesis.checkpoint` for it. At the next start, each waited for a peer with that block, and none decided it again.

**Cause.** The file was written as soon as the header could be read. The anchor waits for a sync and for a later block.

**Fix.** The file is written only once the anchor has reached its block.

**Test.** `a_checkpoint_is_written_only_once_the_anchor_has_its_block`.
