# Three seconds of failed reads left a gap until the next restart

**Found by** a tester of the public release, whose validators shared one storage system. All of them called an intact block pruned.

**Cause.** A read was tried twice at once, and a second failure counted as damage. Only a start looked at a damaged body again.

**Fix.** The one function through which the store reads repeats a failed read for 6 s. That covers headers, handovers, snapshots, indexes and the log alike, each of which has its own costly way to mend. Bodies are the only part that a node may be unable to get again, so it also reads those again, after 1 s and then at doubling intervals.

**Cost.** A bad sector holds its first reader up for 6 s, once for each file.

**Tests.** `a_failure_that_may_pass_is_waited_for_once_in_each_file`, `a_body_that_reads_whole_again_is_held_again_with_no_restart`.
