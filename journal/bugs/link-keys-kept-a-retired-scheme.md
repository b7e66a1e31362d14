# Link keys kept a retired scheme

**Found by** testers of the core and of closed networks.

**How it showed.** A classical network retired ML-DSA-65. Its followers got no more blocks, every node wrote five link keys a second, and the chain stayed halted at its next switch. It also halted if a validator missed the block at which both its key and ML-DSA went.
`key certify` and `--add-reader` reported success for keys that no node takes.

**Cause.** A node fell back on ML-DSA-65, and `key certify` had it as its default. The node also went by the committees of its links, which leave out a handover whose block it lacks. That is the very block for which it needs link keys.

**Fix.** `Committee::link_scheme` picks the scheme for both, and peers judge by the same rule. The node goes by the newest handover in its store. `key certify` goes by the home's anchor, and refuses a retired scheme. `schedule propose` refuses a reader whose keys are frozen. The guide has both steps.

**What was not done.** Counting that handover for the links themselves would bring back another halt, in which peers no longer know each other's keys.

**Cost.** None. A certified follower still needs a new certificate at the retirement, since only the validator can sign one.

**Test.** `followers_get_link_keys_of_a_scheme_that_is_not_retired`, `no_reader_is_proposed_whose_keys_are_frozen` and `the_chain_goes_on_if_a_validator_missed_the_block_that_retired_its_link_keys_and_its_own`. The last kills a node within one block of 400 ms. If a busy machine misses that block, it passes and has shown less.
