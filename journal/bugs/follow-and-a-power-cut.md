# `account follow` lost or repeated lines in a power cut

**Found by** a tester of clients.

**How it showed.** With `>> FILE`, five payments whose lines had been read were missing for good. With `--out`, a cut followed by a rotation wrote lines into both files.

**Cause.** Standard output was never synced, though the cursor was. And the note that lines have begun was synced after those lines, so the new file looked like a clean rotation.

**Fix.** An output that is a file is synced before the cursor moves. The note is synced before the lines are written.

**Test.** `lines_are_on_disk_after_their_note_and_before_their_cursor` checks the order of the system calls.
