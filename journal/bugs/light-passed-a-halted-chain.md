# `light` and `checkpoint take` gave an old block as the tip

**Found by** a tester of banks' tools. In a halt both exited with 0, while `account show` failed with `stalled`.

**Cause.** Their survey of all nodes had no check of age.

**Fix.** If its newest block is old, or below this machine's last receipt, the survey reads the tip as other commands do, and fails as they do.

**Cost.** In a halt both need `--allow-stale`.

**Test.** `the_state_of_a_halted_chain_is_given_only_to_those_who_ask_for_it`.
