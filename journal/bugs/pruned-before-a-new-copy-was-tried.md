# A restarted node answered `pruned` before it had tried a new copy

**Found by** CI, on a loaded machine. A node was restarted with a good copy in `mend_from`, and a look-up got `pruned` where `busy` was right.

**Cause.** A gap that was recorded before the start counted as beyond mending at once, though the uploader had yet to try it again.

**Fix.** Such a gap counts only after that try. Until then a look-up waits, or gets `busy`.

**Cost.** Just after a start, a look-up in a real gap may get `busy` first.

**Test.** `a_forged_or_lost_body_is_never_served_and_is_mended_from_a_node_or_another_archive`. A copy that does not answer holds up the uploader there, so that the look-up comes first.
