# Of two exports at once, the longer could leave a hole

**Found by** a tester of custody, by reading. A test of two writers then showed it.

**Cause.** Both wrote an epoch's next part under one name. The one that lost took any growth for its own, and went on to later epochs though the winner had fewer headers.

**Fix.** A writer that finds fewer headers than it wrote adds the rest.

**Cost.** None.

**Test.** `an_open_epoch_grows_by_new_parts_and_only_with_its_own_history`.
