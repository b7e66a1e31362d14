# The signer's turns undid `keyturn resume`

**Found by** a tester of the signer's fixes. Two operators resumed their nodes 15 s apart. Both were told that the node votes, and the chain stood still.

**Cause.** A node that sees no commits gives way to its standby after 10 s. The standby was held back by the same guard, and the resume ended with the first process.

**Fix.** A node that votes with a lost record does not call itself stuck, unless it is cut off.

**Test.** `a_node_that_its_operator_has_resumed_keeps_the_signer_until_the_halt_is_over`.
