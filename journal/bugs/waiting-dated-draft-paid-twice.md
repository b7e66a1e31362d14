# A dated order outlived its check, and paid twice

**Found by** a tester of the clients. A long draft waited for over a window at a busy node, while its reference was paid with an earlier `created`. Both clients then sent it on, and it settled.
Python's retry under a `new_reference` did the same through a proxy that kept the refused bytes.

**Cause.** The chain holds a dated reference for one window, so a check serves for no longer. A draft was checked once, and then sent for its whole life. Python skipped the check of a new reference, and still signed for a window from the present.

**Fix.** A long dated order is given up before its check is a window old, checked again, and then sent on. Python counts the life of an unchecked order from the height at which its reference was drawn.

The first fix counted a check's age from its end. A second tester held statement pages back for a window, and both clients paid twice again. The age now counts from the state that was checked, and a check that is too old is made again.

**Cost.** Nodes so slow that every check takes a quarter of a window in Python, or half of one in Rust, get no long dated draft. A draft that waits is checked about twice in each window. No client can stop a node that keeps a long order's bytes and offers them later.

**Tests.** `a_dated_draft_that_waits_for_a_window_is_checked_again_before_it_is_sent`, `test_a_dated_draft_that_waits_for_a_window_is_checked_again` and `test_a_retry_under_a_new_reference_does_not_outlive_the_chains_hold`. The script `slow-check-lets-a-dated-draft-pay-twice` has the slow check.
