# Python's index skipped payments that the node still had

**Found by** a tester whose node had pruned only an account's opening. Python failed with `pruned`, and with the advised option it paid a retry twice.

**Cause.** A page of the statement needs the two entries before it, so the first page that works lies after payments that are kept. Python skipped all before that page.

**Fix.** It asks the nodes for the account's first order on their disks, verifies that whole block, and reads on from the hash in it. What lies before counts as a hole, unless the account's floor rules out any order there.

We first tried to learn that height from a page with a made-up hash. Nodes check a page before they send it, so that failed. Reading every kept block, as Rust does, would take Python too long.

**Test.** `test_the_index_has_the_first_kept_block_and_skips_only_what_was_pruned_at_first`.
