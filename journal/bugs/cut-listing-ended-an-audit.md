# One cut listing ended an audit

**Found by** a tester of custody, with a proxy before a bucket.

**Cause.** The store's library repeats a request that fails, but not a listing whose answer breaks off after its head.

**Fix.** Such a listing is repeated up to three times, for audits, exports, restores and nodes alike. The library keeps the type of that error private, so its words tell it, and the test holds them for all three clouds.
Repeating every failed listing would have made the wait for a dead store four times as long.

**Cost.** A store that stalls in the middle of every listing is given up after four timeouts.

**Test.** `a_listing_that_is_cut_short_is_asked_for_again_but_not_for_ever`.
