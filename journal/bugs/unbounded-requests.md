# One client freezes the API, or makes a node take gigabytes

**Found by** a tester of the Python client, and a tester who followed up leads. No case needs more than one ordinary account.

| Request | Effect | Cause | Fix |
|---|---|---|---|
| A bulk of 74,000 payments with one reference | The API froze for 2.5 s | It was registered before its size was judged, and removing each payment passed over all the others | An overlong bulk is refused first. A reference's holders are a set, since many legal bulks can share one too |
| Bulks whose references a transfer of 60 KB holds | 1.5 GB from 2 MB | Each result copied that transfer, and the answer was counted only once it was made | Results share it. Room is reserved before an answer is made, and none is made for a connection that this closes |
| Open HTTP/2 requests with 450 fields each | 1.6 GB | A head counted as 4 KiB | It counts by its fields |
| Requests that declare 5 MB and send nothing | 1.2 GB | The task that discards a refused body counted as nothing | It counts as a request |
| Idle HTTP/2 connections, each after a burst of 8,000 requests. A tester of this fix found it | 5 MB each | The library's tables never shrink | A connection counts for its peak of open requests until it closes |
| A burst of reads on a few HTTP/2 connections. A tester of this fix found it | 870 MiB, and other clients waited | Each request has a task that outlives its connection, and all ran before any other | Requests start in turns, and those of a closed connection are dropped |

**Weighed and dropped.** Answering conflicts beyond a budget with an error and no receipt. That needs a budget for all requests together, since one block answers
thousands, and it would give clients a verdict with no proof. Closing the connection that holds most was the documented rule already.

**On the way.** Without the fix, the test of heads stopped a debug build on an assertion inside `h2`, as a connection with open streams was dropped. Release builds
do not have that assertion, so the test profile turns it off too.

**Tests.** `a_bulk_of_too_many_payments_is_refused_before_it_takes_a_place`, `conflicts_with_a_long_transfer_are_counted_before_they_take_memory`,
`the_heads_of_open_requests_count_as_held`, `a_burst_of_reads_makes_no_answers_for_closed_connections`, `an_idle_connection_counts_for_the_most_requests_that_it_has_had_open`, and `a_refused_request_counts_as_held_while_its_body_is_awaited`.
