# `pay` flooded a thin uplink with its own resends

A tester of clients paid a file of 20,000 rows over 0.25 Mbit/s. It timed out after 130 s with at most 3,072 paid, while the same rows in files of 1,000 took 50 s.

A run handed 16,384 payments to the failover at once. A request with no answer after eight blocks counts as lost and is sent again, also while it is still going out, so copies filled the link.

A run now bounds the bytes that wait for receipts. The bound starts at 128 KiB, doubles with each round of answers, and halves when the client has had to send a copy. Judging by the time to a receipt was rejected, since a loaded
chain would then have throttled a fast link for good. The failover itself is unchanged.

| Uplink | File | Before | After, one run each |
|---|---|---|---|
| 0.25 Mbit/s | 20,000 rows in bulks | `timeout` | All paid in 61 s, with 1.9 MB sent |
| 1 Mbit/s | 2,000 rows under version 2 | `timeout` | All paid in 70 s, with 8.6 MB sent |

Test: `a_long_file_is_not_all_sent_before_any_of_it_is_answered`.

Cost: on a fast link, a file of more than 1,500 rows takes a few more rounds of receipts to reach full speed.
