# Long pages and empty texts took gigabytes

**Found by** a tester of stress.

**Cause.** A JSON submission kept an error for each text that was no transfer until its block, and no limit counted those. Every read thread could make a page of a whole large block at once.

**Fix.** Each such text is charged to its connection. A node makes one long page at a time, so readers of those wait for each other.

**That was not enough.** The tester's script still showed 1.7 GB. The first guess was memory that the allocator kept for each thread, but with no delay of its purges the figure was the same. One page was 550 MB of JSON, since a memo of control characters takes six bytes for each and comes again as hex, and a node held one such answer while it made the next. Now the JSON of a page with over 1,000 entries is written as it is read, and the page's encoding counts against the connection meanwhile. Such an answer has no `Content-Length`.

**A bug of the turns.** A tester of the operator's tools hung the archive. A page that waited for it kept the turn, two more blocked both threads that read the disk, and no read was answered. Pages that need the archive now take turns apart, which `a_long_page_that_waits_for_the_archive_holds_up_none_from_the_disk` shows.

**Tests.** `texts_that_are_no_transfers_count_as_held_while_their_request_waits`, `a_long_page_is_written_as_it_is_read_and_is_the_same_json` and `a_long_page_waits_for_another_and_a_short_one_for_none`.
