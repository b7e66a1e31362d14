# A running validator with no key was listed as having no link

**Found by** a tester of the operator's tools. The runbook then sent its operator to the firewall.

**Cause.** A node proves itself on a link with its keys. With none it is a guest, and nobody heeds a guest's condition. The earlier test passed only since its node had linked before it lost the key.

**Fix.** Such a node says on each link whose key it lacks. That proves nothing, so a peer heeds it only from an address in its `peers` or the one that the validator announced,
only while that validator has no link, and only for the reason that it shows. Nodes of earlier releases are not told, so the runbook also has the operator ask the node itself first.

**Weighed and dropped.** Taking any guest at a validator's announced address for that validator. A node that starts with no key announces nothing, and a node that is far behind is a guest too.

**Test.** `a_validator_that_starts_with_no_key_to_prove_itself_is_not_taken_to_be_unlinked`.
