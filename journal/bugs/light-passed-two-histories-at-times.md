# `light` at times passed two certified histories

**Found by** a tester's script that forks a chain across a change of committee, and calls `light` on both nodes. About one call in a hundred exited with 0, on release 0.4.1 too.

**Cause.** If the fork's node was asked first, the client remembered its block. It then fetched the other history's block at that height for a comparison, and tried to remember that too. That failed, and the failure was taken for "no difference".

**Fix.** The comparison verifies the hash path, and remembers nothing. We first suspected that the other node's tip came too late, and examined the node twice. That changed nothing.

**Test.** The race needs the fork to commit no further block between two requests, and no test in the repository forces that. The script passed in 6 of 480 calls before the fix, and in none of 1,200 after it.
