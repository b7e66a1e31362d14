# A new signer that had made a key vouched for older keys

**Found by** a tester of operators' tools.

**How it showed.** Two validators lost their nodes and signers, and ran `key replace` on new ones. The chain was halted, so they put their old keys back from a backup. Both voted at once, and the chain forked.

**Cause.** A guard counted as covering every vote once its signer had made a first key. That is true only of that key. A key file that was copied in changed nothing, and an import lowered the guard's word only for nodes that started later and had not been served before.

**Fix.** An empty guard names the keys that its signer has made, and gives those to its node, which applies rule R12 as it does to a record of its own. If the guard's first vote takes none of them, it counts as reset.
So it no longer matters how or when a key arrives, and the special case for imports is gone.
A second tester found one more special case, which forked the chain after `reset-guard`: beside a record with older votes the guard's keys were dropped, and that record decided. It is gone too.

**Test.** `a_new_signer_that_has_made_a_key_does_not_vouch_for_an_older_one_that_is_put_back`.

**Cost.** A validator that makes a key in a new signer, and only then imports those that vote, is held back in a stall until the signer has signed at three heights.
