# A store's "try later" was taken for a loss

**Found by** a tester of the public release. After five seconds of `SlowDown`, `restore` succeeded without an epoch. One connection that broke after 11 s made an audit say `missing`.

**Cause.** Every failure but "no such object" had one kind, and two earlier fixes told rot from an outage by counting tries. The library's five tries take a second, and it resumes a download only in the first ten.

**Fix.** One function sorts each failure by what the store said: unreachable, broken, busy, faulty or refused. Only the last three can be rot. We first ruled out a broken answer too. But MinIO finds rot after it has sent the head, and `restore` then stopped at such a snapshot. One loop repeats the first four for 30 s from the first failure, and replaces the loop that listings had.
What still fails is reported as that: `restore` fails, and an audit says `unavailable`. So no count of tries decides whether history is there.

| Option | Verdict |
|---|---|
| Raise the library's limits | They count from a request's start, so a slow download still gets no second try. A node's look-up would wait that long too, where `busy` serves its client better |
| Repeat for ever | A store with checksums answers 500 for a rotten object, for good |

A download must now bring 64 KiB in each 30 s. With 64 reads at once, that needs a link of 1.1 Mbit/s.

**Tests.** `a_command_outlasts_a_store_that_throttles_fails_breaks_off_or_trickles`, `an_object_that_a_store_throttles_is_not_written_over`, `an_object_whose_every_download_breaks_off_counts_as_rotten`, `old_bodies_that_the_store_does_not_give_fail_a_restore_and_are_not_called_missing`.
