# A checkpoint hid a rollback

**Found by** a tester of wallets.

**How it showed.** A lone validator was restored, and its chain went on otherwise. `light --state` passed under a newer checkpoint, and forgot its block. And with a checkpoint of the lost history, both clients answered as `anchored`
if they had used that checkpoint before.

**Cause.** A newer checkpoint took the saved block's place unchecked. A remembered anchor that named the checkpoint stood in for it, and that shows only the committee to be the same.

**Fix.** The saved block is always checked by a hash path. A run that starts at such an anchor checks a hash path from the checkpoint to its first certified block.

**Cost.** One more request in each run with a checkpoint.

**Test.** `a_newer_checkpoint_does_not_replace_a_remembered_block_that_it_lacks`, and in both clients `a_remembered_anchor_does_not_vouch_for_a_history_that_lacks_its_checkpoint`.
