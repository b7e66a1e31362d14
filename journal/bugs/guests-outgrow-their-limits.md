# Guests cost a node more than their limits say

**Found by** a developer who read the links for work and memory that no limit covers.

| How it showed | Cause | Fix |
|---|---|---|
| Twelve guests made a validator grow to 1 GB | A reply of 4 MiB could hold 690,000 empty pieces, each twenty times as large once decoded | A reply with more than 64 items is refused before they are read. No release sends more |
| The same guests made it grow to 390 MB with relayed empty batches | Every link could finish its longest message in one turn, and all were decoded before any was dropped | Long messages wait for the next turn once a turn has brought 2 MiB |
| Guests that left their answers unread got a validator's link closed | When all links held too much, the one that held most was closed. That was a validator with a large batch or answer | Guests' links go first, unless together they hold under 16 MiB |
| Seen only in the code: requests of guests that had gone were still served, in their turn | Each new link has a queue of its own, which outlived it | A link's requests go with it |

**Cost.** None was seen.

**What is left.** Each 2 MiB piece of a long body is cut from a read of the whole body. That is bounded, and the asker pays for the time, but it makes very large blocks slow to fetch.

**Tests.** `guests_whose_answers_are_far_larger_in_memory_than_on_the_wire_stop_nothing`, `guests_that_relay_many_empty_items_stop_nothing`,
`guests_that_leave_their_answers_unread_cost_a_validator_no_link` and `guests_that_have_gone_are_not_served_before_a_validator`.
