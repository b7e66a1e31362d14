# Votes went into a call that had ended

**Found by** reading the mesh after a hang in the fault check, before any release had [vote connections](../vote-links.md).

**How it showed.** On a busy machine, one of four validators restarted with a lost signing record. It followed the chain for 277 s, and never got past `catching up`. Such a node needs answers from all three peers, so one link that is deaf in one direction is enough.
The run kept no log of its links. But with the same program, a relay that cuts one such call gives the same last lines and the same hang. With the fix, that node votes two blocks later.

**Cause.** The end that is called moves its votes as soon as it has the caller's tag. The caller can still drop the call: it times out, or the calls of two links between the same nodes cross, and each end has room for only one.
The called end neither reads nor pings the connection until the caller has moved too. So it wrote its votes, inquiries and answers into a closed socket for good, and refused each new call. The link itself stayed up.

The first guess was a lost `Done::Stored`. But the log shows the next height as stored, and a later tip would have ended the wait.

**Fix.** A call that ends after it has shown its tag closes its link, and the two nodes link anew.
A time limit at the called end would have lost seconds of votes each time, and would close a thin link on which the caller's word waits behind batches.

**Tests.** `votes_are_not_left_on_a_call_that_the_caller_has_given_up` and `votes_get_through_after_the_calls_of_two_links_have_crossed`, in the mesh.
