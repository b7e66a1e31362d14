# A damaged log of references was mended at a megabyte in three seconds

**Found by** a tester of disk faults.

**How it showed.** With one of four validators down, 15 MB of zeros in another's log stopped all payments for 40 s. With the whole file deleted, that was 4 s.

**Cause.** Only the index found the next damaged segment, so each began a new fetch. That asked only peers that claimed the node's own tip, and the executor hears of peers in step only every 16 blocks.

**Fix.** The mending of a segment reads the next one back. A damaged segment is also asked of peers that seem up to 16 blocks behind.

**Tests.** `the_mending_of_one_segment_finds_the_damage_in_the_next`, `a_spoilt_entry_is_asked_of_a_peer_that_was_last_heard_a_few_blocks_ago`.

**Cost.** A peer that truly is behind gets a request that it cannot answer.
