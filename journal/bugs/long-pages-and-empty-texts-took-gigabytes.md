# Long pages and empty texts took gigabytes

**Found by** a tester of stress.

**Cause.** A JSON submission kept an error for each text that was no transfer until its block, and no limit counted those. Every read thread could make a page of a whole large block at once.

**Fix.** Each such text is charged to its connection. A node makes one long page at a time, so readers of those wait for each other. That one page still takes several times its length.

**Tests.** `texts_that_are_no_transfers_count_as_held_while_their_request_waits` and `a_long_page_waits_for_another_and_a_short_one_for_none`.
