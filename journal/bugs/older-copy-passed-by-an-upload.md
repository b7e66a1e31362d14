# An older copy passed for the archive

**Found by** the seeded test of history, once it drew older copies (seed 5, in one run).

**How it showed.** An older copy took the place of an archive that two nodes shared. One of them took it for its own, and called epochs archived that went only there.

**Cause.** A node knew its archive by its id and its newest epoch. The likely way in, which the logs do not prove: the other node was still uploading that epoch, and finished in the copy.

**Fix.** The place must have a trace of each of the node's newest three epochs.

**Test.** `an_older_copy_does_not_pass_for_the_archive_by_an_upload_that_went_into_it`.

**Cost.** Up to six more requests for each check of the archive's identity, and usually two.
