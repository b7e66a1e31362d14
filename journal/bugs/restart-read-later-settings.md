# A node's own restart read settings that were meant for later

**Found by** a tester of custody, by reading. A node whose signer had restarted applied a half-made edit of `config.toml`, and so could exit or stop voting.

**Cause.** The restart ran the program anew, like any start.

**Fix.** The process hands the settings that are in force to the next one, in its environment. That one leaves the record of retention alone, which may hold what was accepted for a later start.
After a command has replaced the signing record, `validator` still comes from the file, since a follower would mark the new record as lost.

**Cost.** A signer's restart no longer applies changes to its node's settings.

**Test.** `a_node_that_restarts_itself_keeps_the_settings_that_are_in_force`.
