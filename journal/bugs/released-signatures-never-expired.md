# A node went on dropping signatures after their other copy was gone

**Found by** a tester of archives. A node that had kept all got `signature_blocks`, and took 3 s to rewrite each epoch. Its only keeper was wiped, or its archive removed,
after two epochs. It had stripped 29 after 85 s, while its status said that the archive was gone.

**Cause.** A release of signatures had no age, and nothing took it back. Epochs are released as fast as they are read, and rewritten one at a time, so the whole backlog lay between the reading and the deletion.
A release of bodies had no age either, and the upkeep can be busy with a snapshot for minutes.

**Fix.** A release holds for 30 s, and a keeper's reading for 30 s, which makes the documented minute. The store asks for the release after the draft is synced, just before it takes the epoch's place.
If the release has ended, the finished draft waits and the epoch is due again. The uploader withdraws all releases when the archive is away, and an epoch's when it finds that epoch lacking.

**What would not work.** To drop the draft with its release never prunes an epoch that takes over 30 s to rewrite. To keep only one draft lets one epoch that is lost elsewhere hold up all others. So four may wait, and after a day the oldest makes room.

**Two leads that need no change,** by reading.

- A reading is dated at its end, so the first bytes of a large epoch were seen a whole pass earlier. An epoch of 3 GB takes over a minute at the default rate, so a date at the start would never let it go.
  No order of reads shows all bytes at one moment, and a copy can as well be lost just after the deletion. The loss of the whole archive is looked for after the pass.
- Snapshots of over 30 s that followed each other at once could let every release end unused. But one that falls due while another is written is left out, so the upkeep is free from the end of one until the next falls due.

**Cost.** An epoch whose turn and rewrite take over 30 s is read back twice. That includes every epoch at the brief's load.

**Tests.** `signatures_stay_if_their_release_has_grown_old_or_is_withdrawn_during_the_rewrite`, `bodies_whose_release_has_grown_old_are_due_again`.
