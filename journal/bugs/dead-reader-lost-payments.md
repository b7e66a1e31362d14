# Lines that a dead reader had taken were never sent again

**Found by** a reader of the list of inherent limits, who showed it with `account follow | cat | reader`.

**Cause.** The cursor moved once the pipe was empty. No writer can know what a reader has booked.

**Fix.** Each printed line has a `cursor`, and `--after` goes on from it. It is the place before the line's block, with the account's running hash there, and the entry's number in that block.
So it is the same in every run, with or without `--holds`, and works at nodes that have pruned earlier blocks. Counting from the page's start was simpler, but would give one payment different lines.
Lines in the file of `--out` stay as they were, since a run after a crash compares them.

**With no `--after`,** a reader that read ahead could still lose lines in 0.4.1. Nothing but that reader knows its place.
Take two readers that read the same bytes at the same times and then die, one with all lines booked and one with none. The command sees no difference, so it could serve the second only by sending every line since the first at each start.
Release 0.4.1 kept that mode for the readers that book each line before they read on. Release 0.5.0 refuses a pipe or a socket with no `--after`, since it cannot tell the two kinds apart. That deleted the lines in doubt that the cursor kept. Writing from a thread, with no waiting for an empty pipe, was tried: the report of a signal then hung on the full pipe.

**Tests.** `a_reader_that_reads_ahead_and_dies_misses_no_payment`, `a_reader_that_gives_no_cursor_is_refused_and_the_cursor_stays`.
