# A signer with a full disk voted on, and then served nobody

**Found by** a tester of operators' tools.

**How it showed.** The signer's disk was full, and nothing showed it. After a kill of the active node, neither node was served.

**Cause.** The guard is written in place, but `served.json` was replaced by a new file at each change of process.

**Fix.** It is written in place too, with one sync where it took two. Only the process's id changes. A torn write gives an id that no process has, and so tells none that it was the last to be served.

**Test.** `a_takeover_makes_no_new_file_which_a_full_disk_would_refuse`.

**What is left.** A signer does not start on a full disk. It names the cause.
