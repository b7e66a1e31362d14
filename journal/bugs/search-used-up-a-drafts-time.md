# Python's search for padded references used up a draft's time limit

**Found by** a tester of the clients' fixes. On a network that began before version 3, `submit_draft` of 18,000 rows with a limit of 12 s timed out and sent nothing.

**Cause.** The limit on lack of progress ran while the client hashed each row's paddings, at about 0.7 ms a row.

**Fix.** It starts anew after the first search.

**Test.** `test_a_long_search_does_not_use_up_the_time_to_send_a_draft`.

**Cost that stays.** On such a network the tester's `pay_many` of 8,000 rows took 15.5 s, and 2.5 s without the search for paddings.
