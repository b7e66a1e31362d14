# `resume` passed beside an archive that had grown since the node's start

**Found by** a tester of archives.

**How it showed.** A restored validator was cut off while another added blocks to their shared archive. The others then lost those blocks. `resume` passed, and they were decided anew.

**Cause.** The node looked for the archive's last block only at its start, and after an outage.

**Fix.** In a node with an archive, the request goes to the uploader. That surveys the archive again, and passes the request on only if it has no later blocks. Otherwise it drops the request, and the command reads why in the status.
A survey every few seconds would only have narrowed the gap.

**Cost.** `resume` waits for the uploader's current task and one survey. It is refused whenever the archive is out of reach.

**Test.** `resume_goes_by_what_the_archive_has_when_it_is_asked`.
