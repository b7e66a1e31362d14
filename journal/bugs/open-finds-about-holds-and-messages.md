# Open finds about holds and messages

**Found by** a tester of clients, on real processes. Each showed at least twice, and not without its trigger.

- The repeat of a hold that was declined calls it held. Python says the same of one that has ended, and a draft of such a hold succeeds.
- A dry run passes the rows of a suspended sender.

No fix is in, and none has a test yet.
