# A payment was refused just after the chain had restarted

**Found by** a reader of the tests' history. The test of a full disk had been made to wait for a block, and the fault stayed.

**Cause.** A client takes an old block for the present only if its node is ready, which takes a commit. The Rust client gave up on that at once, and said that the chain had halted.

**Fix.** It probes the node four more times, over about two block times and at least 1.3 s, and reads again once that is ready. If the node says that it is catching up, the client gives that cause.

**Cost.** In a real halt, a command that only needs the newest block fails that much later. Asking again for ten seconds turned `stalled` into `timeout` for a command with a short `--timeout`.

**Tests.** `a_payer_waits_for_the_first_commit_of_a_node_whose_newest_block_is_old` and `a_payer_is_told_that_the_time_is_catching_up`. The test of a full disk no longer waits.
