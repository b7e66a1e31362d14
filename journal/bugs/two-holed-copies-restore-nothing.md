# Two copies with different holes restore nothing below a checkpoint

**Found by** a tester of archives.

**How it showed.** An archive and its replica each lacked the headers of another epoch. `restore` took nothing from either.

**Cause.** It keeps nothing until it has followed the history to the checkpoint, and it reads one archive at a time.

**Fix.** Open. The message now says to copy the lacking objects across.

**Test.** `known_limit_two_copies_with_different_holes_restore_a_node_that_has_a_checkpoint`.

**Ended** after 0.3, by [the new layout and the reconciler](../archive-reconciler.md). `restore` now reads several copies as one. The test is `two_copies_with_different_holes_restore_a_node_that_has_a_checkpoint`.
