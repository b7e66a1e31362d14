# `init --validator` made a follower in a home with no keys

**Found by** a tester of the operator's tools. The manual says that `init` finds the validator by the keys or by `--validator`. With no keys it ignored the option, and exited with 0.

**Cause.** The option only chose among the validators whose keys the home had.

**Fix.** With no keys, `init` checks the id against the genesis, or against `--node`, and writes it. That is the step that an operator with a lost machine had to make by hand.
It still writes no signing record, so keys that are put there later count as having voted.

**Test.** `init_finds_the_validator_by_its_keys_and_never_overwrites_a_home`.
