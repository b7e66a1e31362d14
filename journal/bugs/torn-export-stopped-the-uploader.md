# An export with torn last headers stopped the uploader for good

**Found by** a tester of archives.

**How it showed.** An export's last headers were cut short, before their bodies came. A node that got that directory as its archive uploaded nothing, since it could not tell whose history the epoch was of.

**Cause.** Since [an earlier fix](unread-headers-counted-as-none.md), lost headers needed all their bodies or a later epoch to vouch for them. The end of an export has neither.

**Fix.** The archive's last headers, if they are cut short, are completed when all that is left agrees with the node: their intact frames, the epoch's bodies and the epoch before.

**Cost.** A torn frame may have been of another history. No program can verify it.

**Test.** `an_export_whose_last_headers_are_torn_is_completed`.
