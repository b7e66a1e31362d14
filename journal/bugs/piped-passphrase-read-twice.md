# A node whose passphrase came through a pipe exited when it restarted itself

**Found by** a tester of custody, after a tester of operators' tools had suspected it. `key replace` ended the node with "its first line must hold the passphrase".

**Cause.** Each use read `KEYTURN_PASSPHRASE_FILE` anew, and a pipe gives its bytes once.

**Fix.** A process keeps a passphrase that did not come from a plain file. A node that restarts itself hands it on in a new pipe, so it is never in the environment.

**Cost.** One open descriptor for each such restart.

**Test.** `a_node_whose_passphrase_came_through_a_pipe_restarts_itself`.
