# A second descriptor held a founder back at the launch

**Found by** a tester of the operator's tools. A founder made a classical descriptor and then a hybrid one. The network was built from the first, and the node was held back at height 0.

**Cause.** The signing record names the keys that were made with it. Each new key replaced that list, so the record no longer vouched for the first key.

**Fix.** New keys join the list, as in a signer's guard. The earlier ones stay only if the record is intact, is no copy, and has the same signer. Otherwise they may have voted
elsewhere, and a new key must not hide that. It costs nothing.

**Test.** `further_new_keys_join_the_first_only_in_a_record_that_still_vouches_for_those`.
