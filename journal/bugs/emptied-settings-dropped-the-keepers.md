# A `config.toml` that was empty for a moment made a node delete what its keeper lacked

**Found by** a tester of operators' tools, who wrote the same settings again with a pause of two seconds, while the keeper was down. The last copies of certificates went. With `discard_last_copy`, so did bodies.

**Cause.** Every setting is optional, so an empty or cut file is valid. A running node took its empty `keepers` at once, and then waited for nobody. A line that was lost at a restart did the same.

**Fix.** A running node keeps its keepers if the file names none. `data/keepers.named` notes that it has had some, and it then does not start with none until `--accept-retention`.

**Not chosen.** Ignoring a file that differs in other settings too. One that is cut just before `keepers` may differ in nothing else. A new value in `keeper.record` would stop release 0.4.0 from reading that.

**What the first fix missed.** A second tester accepted the change while the node ran, and then changed its `peers`. The node noted the keepers in force again, and its restart was refused. It now notes only keepers that the file names.

**Cost.** Doing without the last keeper takes a command and a restart.

**Test.** `settings_that_lose_their_keepers_delete_nothing_until_that_is_accepted`.
