# Commands through a far node

**Problem.** The commands had been timed on loopback, where a round trip is free. Each was timed again through a relay that adds 80 ms, on four
validators with 500,000 accounts and epochs of ten blocks. These are development builds on a busy machine, one or two runs each.

| Command | Cause | Before | After |
|---|---|---|---|
| `pay --dry-run`, 50,000 rows to 18,875 receivers | One request for each receiver, 128 at a time | 14.6 s; 4.1 s on loopback | 0.9 s; 0.7 s |
| `account statement` between two times, on 8,900 blocks | A binary search of headers, one at a time | 2.8 s | 1.2 s |

Receivers are now asked for a hundred to a request. More single requests at once was rejected, since the proxy that we ship allows 500 a second. The
search now cuts its range into 16 parts with each round trip. Guessing the height from the block time would take fewer requests, but halts and
changes of the block time mislead it.

**Left as they are.**

| Command | Time | Why |
|---|---|---|
| `audit --depth transfers` and `export` of about 150 epochs | 29 s and 18 s; 2.6 s and 1.0 s on loopback, for a shorter chain | Not traced. The time fits one or two round trips an epoch, and real epochs are 720 times as long |
| A statement of 200,000 entries | 4.9 s | Each page says where the next begins |
| Any read of current state, while one node is silent | 1 s more | It waits that long for a node that may know a newer block |
| `light` and `checkpoint take`, while one node is silent | 10 s | They are meant to hear every node |
