# After a killed `payment submit`, Python stopped with `pruned`

**Found by** a tester of banks' tools. The command line paid from the same wallet.

**Cause.** `payment submit` notes its orders in the machine's record. Python guessed only from the wallet's notes.

**Fix.** It reads both.

**Test.** `test_the_note_of_a_killed_submit_on_this_machine_is_used`.
