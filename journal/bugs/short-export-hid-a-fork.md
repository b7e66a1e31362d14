# A longer run hid a short export of another history

**Found by** the author of the archive's layout, who listed it as left.

**How it showed.** An archive had an export that ended within an epoch, and the whole of that epoch from another history. An audit passed, and said nothing of the fork.

**Cause.** Two histories were told apart by names alone, which works only for runs that end at one height.

**Fix.** Where an epoch has several runs, an audit and `restore` look for each one's last block in the longest. They read a run that is not there, and fail if it disagrees. A checkpoint in that epoch or above still chooses.

**Test.** `a_short_export_of_another_history_fails_an_audit_until_a_checkpoint_chooses`. The test that it replaces asserted that this audit passes.

**Cost.** One more read for each epoch that was exported while it was open. Nodes go by names, so they raise `KeyturnArchiveForked` only for whole epochs.
