# Over a thin link, a sound bucket failed its audit and took no export

**Found by** a tester of the outside interfaces, with a relay of 2 Mbit/s before MinIO. The audit said `missing`. A node sent 43 MB for one part of 8 MiB, and archived nothing.

**Cause.** The library of object stores ends each request after 30 s in all. A part has over 8 MiB, so none got through under 2.3 Mbit/s.

**Fix.** The three clouds share one wrapper of the library's HTTP client. An answer may take 30 s to begin, and may pause for 30 s. A write gets 30 s more for each 512 KiB.

**What did not work.** The library has a limit on silence, `read_timeout`. It runs from the request's start until the answer's head, so it still ends a long write. Nothing shows how far a write has got, either: the body is a type of the library's own.

**Cost.** A store that takes all of a part and then never answers holds that upload for 8.5 minutes, in place of 30 s. A tester measured 519 s, with no `archive_trouble` meanwhile. A write still needs 140 kbit/s, and an export makes up to four at once.
The library's variable `AWS_TIMEOUT`, which no page named, has no effect any more.

**Tests.** `a_part_is_written_and_read_back_over_a_link_that_takes_long_for_it`, `a_store_that_falls_silent_before_or_within_its_answer_fails_with_no_loss`.
Expected to fail: `known_limit_a_write_that_gets_no_answer_fails_as_soon_as_a_read_would`.
