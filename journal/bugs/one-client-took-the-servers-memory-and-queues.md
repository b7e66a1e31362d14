# One client took a server's memory and its queues

**Found by** a tester of stress and bad input.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Unread answers to `HEAD` took gigabytes | The body carried the charge, and the library drops an empty one at once | A field of the head carries one | `an_answer_with_no_body_counts_until_its_head_is_written` |
| Thousands of unread streams used up the rate | The link's queues served streams in order | A connection has one piece in each queue | `a_connection_with_many_answers_holds_another_up_for_one_piece` |
| 500 requests for a long page held up every read | A page with `limit=1` counted as light, though it has a whole block | Only a few pages are among the jobs at a time | `few_pages_stand_before_another_read_however_many_wait` |

**What remains.** Turns are by connection, and not by client. A page of one huge block is still made before anything counts it, and so are the errors of a JSON submission. Neither has had an attempt that was tested.
