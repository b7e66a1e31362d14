# A few clients' bulks shut every other client out

**Found by** a tester of the core. 194854a has it too.

**How it showed.** Six clients each kept one bulk waiting at every validator. A seventh, with one payment, got `busy` 60 times of 60.

**Cause.** A client that is owed room got in only while all held under twice the window. After a full block the window is smaller than a few bulks, and a bulk is taken whole.

**Fix.** A client that holds nothing gets a single payment in, while there are fewer clients than places. The bounds on bytes and openings stay.

**Weighed and dropped.** Letting every such client in with a bulk. The queue would then grow by 256 for each address, and the window is there to bound it.

**Cost.** Up to one more window of single payments can wait. A bulk of a client that holds nothing is read before it is refused.

**Left.** Four clients that hold a whole block's bytes still keep it out, as `known_limit_very_large_transfers_keep_out_no_single_payment` shows. That bound limits the node's memory, and one payment of a joint account can have tens of kilobytes. I tried no other.

**Test.** `bulks_keep_out_no_single_payment_until_there_are_as_many_clients_as_places`.

[One fair queue](../fair-queue.md) has since replaced this fix, and the expected failure is an ordinary test.
