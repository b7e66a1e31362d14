# A request for a node's status could stop the node for good

**Found by** running the process tests on a crowded machine, in search of those that fail now and then.

**How it showed.** In `a_follower_mends_or_names_any_damaged_file_and_deletes_nothing`, one follower fell silent while it caught up. Its process lived on, logged nothing and answered nothing. No stack was taken, and 600 more cases did not repeat it, so that this hang had the cause below is an inference.

**Cause.** `network_status` read the node's height inside a struct literal, so the read guard lived until the literal's end. A later field took the same lock again. The lock is fair: if a commit asked for it in between, the second read waited for the commit, and the commit for the first read.
`/metrics`, `/v1/network` and `/v1/validators` always go that way, and `/v1/status` does in a stall. The store's `Handovers::get` had the same fault beside the writing of a handover, and the status beside a change of the signer's trouble.

**Fix.** Each copies its value out before it locks again.

**Test.** `readers_of_handovers_never_lock_out_the_writer_of_one` hangs without its fix. For the status, a debugger held the API's thread at the start of `quiet` for three seconds. The node then never answered again, and its stacks showed the two waits. With the fix it goes on. The signer's trouble was found by reading, and has no test.

**What failed.** Three million requests beside 50 commits a second did not hit the gap, so no test is built on load.

**Cost.** None.

**Wrong guesses.** The survey of certificates, which had logged last, and a stray SIGSTOP.
