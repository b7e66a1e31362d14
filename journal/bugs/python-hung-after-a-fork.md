# The Python client hung in the child of a `fork`

**Found by** a tester of the Python client.

**How it showed.** A process forked while other threads used a client. The child's first call never returned: within 4 forks if the client had a `transport`, and within 38 for a call that opens SQLite.

**Cause.** The child waited for a lock that a thread of the parent had held: that of the transport's pool, which it closed to drop the parent's sockets, or one inside SQLite.

**Fix.** A `fork` waits until no thread is inside SQLite. `transport` may be a function, and the child then makes its own. If it was given as an object, the child gives its pool a new lock, also inside a transport that wraps it.
The library has no public call for that, so a test watches the private name. Making a `fork` wait for open requests would need none, but one slow node would then hold up every fork. A lock on a wallet's `signed/` that a paused process holds now fails a call after a minute.

**Tests.** `test_a_fork_waits_for_another_threads_transaction`, `test_a_child_that_is_forked_in_the_middle_of_a_request_uses_the_given_transport`, `test_no_child_hangs_on_the_lock_of_a_transport` and `test_a_paused_process_does_not_hold_up_a_payment_for_ever`.

A program's own transport with a lock of its own is as unsafe in a `fork` as any such object. If closing it hangs, the child's calls fail after ten seconds, and advise a function.
