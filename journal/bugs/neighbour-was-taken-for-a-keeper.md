# A validator at a keeper's IP address was taken for that keeper

**Found by** a tester of the operator's tools.

**How it showed.** A validator and a keeper shared a public address and an inner port. While the keeper was down, a node dropped certificates and bodies on that validator's word, and they were gone for good.

**Cause.** A validator that calls in saves the node a call to the address that it claims. The dialer noted such a claim where it notes an answer, and a keeper's promise counts if it has answered.

**Fix.** A claim never stands for a keeper's address, so the node always dials that.

**Cost.** A keeper that is a validator counts only if the node can reach it, as the manual already said of any keeper.

**Test.** `a_validator_that_calls_from_a_keepers_address_is_not_taken_for_it`.

**What that fix missed.** A second tester had the address in `peers` first, and named it in `keepers` with no restart. The earlier claim was still noted as an answer, and certificates were lost again.
The dialer now keeps a claim apart from an answer. Only an answer vouches for a promise, and a claim saves no call to an address that is a keeper's now.
The test is `a_validator_that_called_from_an_address_is_not_taken_for_a_keeper_that_is_named_later`.
