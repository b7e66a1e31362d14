# `key retire` erased a key before the handover was safe

**Found by** a tester of the schedule as a lead, and shown by a tester of leads.

**How it showed.** Two validators of four rotated and retired. A power cut while the handover's block was being synced then halted the chain for good:
the block had to be decided again, under the erased keys. One lost disk did the same.

**Cause.** `retire` believed the schedule, which calls the new key active as soon as one node has applied the handover's block.

**Fix.** `retire` runs a light client from the home's anchor, and waits for a certified block above the height of the schedule that it read. The key
must be absent from that block's committee and every later one. Waiting only for the sync would have left the case of the lost disk. The light client
writes no anchor, since the node moves its own only when its data allows.

**Test.** `the_old_key_stays_until_the_next_committee_has_committed_a_block`.

**Cost.** `retire` takes at least a block, and does nothing in a halt.
