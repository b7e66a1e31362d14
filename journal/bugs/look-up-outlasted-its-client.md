# A look-up in a failing archive outlasted its client

**Found by** CI, on an overloaded machine. While the bucket was away, a look-up got no answer where `busy` was right. The node's log shows that its uploader then took 43 s to fail in the same way.

**Cause.** A read from the archive had no limit of its own. A request can take 30 s and is repeated, and a failed range is followed by a request for the object's size. Clients wait for 40 s.
A bucket that hangs does this on an idle machine too.

**Fix.** A look-up says `busy` once nothing at all has been read from the store for 30 s.

**The first fix was wrong,** and CI refused it. It looked at the count of bytes only every 30 s, so one answer that was still on its way made it wait for 60 s. CI kept no message of that failure,
so that this was its cause is an inference. The node now looks four times a second.

**What was not chosen.** A plain deadline would fail a long read on a thin link each time.

**Cost.** None. The read keeps its thread until its requests fail, as before.

**Tests.** `a_look_up_in_a_bucket_that_hangs_says_busy_before_its_client_gives_up` and `a_stores_silence_counts_from_its_last_byte`.
