# A node wrote over another history in epochs that it had read back before

**Found by** a tester of archives.

**How it showed.** A validator and its archive came from backups, and it was resumed. Later the first archive took the copy's place, either while the node ran, or at a start with 5 seconds of 503 for its newest headers.
Scrubs then replaced the first history, and the status showed no trouble.

**Cause.** An epoch's root says that the node once saw its own history there. It was taken to say so for good: a scrub looked for no other history, and the comparison at a start took unreadable headers for agreement.
The second came with [the fix before this one](unread-headers-counted-as-none.md). A copy has the same id, so nothing else told the two archives apart.

**Fix.** Every pass over an epoch compares the headers first, and a new epoch must follow the archive's last. Unreadable headers are replaced only if the archive's bodies of that epoch, or its next readable headers, are the node's just then.
A root still counts for absent or rotten headers, but not against an intact body of another block.

**What failed.** The first test put a socket in place of the headers. A directory cannot give that one's size, so the node stopped before it compared anything. The test now uses an epoch's second object.

**Cost.** Each pass reads one more epoch's headers. If the newest headers stay unreadable and their bodies are lost too, the node writes nothing until that object is put back or deleted.

**Tests.** `a_scrub_leaves_certified_headers_that_have_taken_the_place_of_the_nodes`, `a_root_does_not_vouch_for_headers_that_are_rotten_or_cannot_be_read`.
