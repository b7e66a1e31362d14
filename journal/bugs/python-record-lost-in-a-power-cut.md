# A power cut lost or tore a Python wallet's record

**Found by** a tester of clients.

**How it showed.** `pay` returned and the program ended. After a power cut the last write was gone, or the whole file was corrupt. On a pruning node the wallet could then never pay.

**Cause.** SQLite ran with `synchronous = OFF`, since the record was taken for a cache.

**Fix.** Every file of the record is synced before it gets its name, and the directory after. An old `sent.sqlite` runs with `synchronous = EXTRA`, which also syncs the removal of its journal.

**Test.** `test_a_payment_returns_once_its_order_is_on_disk`.

**Cost.** A payment takes eight more syncs.
