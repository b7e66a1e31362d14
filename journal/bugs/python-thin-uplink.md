# `pay_many` never got anywhere on a thin uplink

**Found by** a tester of clients.

**How it showed.** Over 0.25 Mbit/s, each call with 4,096 rows ran out of time and paid none. Lists of 512 were paid in 20 s.

**Cause.** Four large requests shared the link, so each outlasted the node's patience, and was sent again whole.

**Fix.** If no node answers in time, the client sends one request at a time. It starts with one bulk, doubles the size after each answer, and starts small again after a timeout.

**Test.** `test_a_list_gets_through_a_link_that_carries_only_small_requests`.
