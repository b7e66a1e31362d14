# A backup read the network by its link keys

**Found by** a tester of closed networks.

**How it showed.** A validator's keys were encrypted. A follower with `link/` from its backup got every later block.

**Cause.** Link keys were written in the clear, on the guess that they open only what is on the same disk.

**Fix.** A node that has a passphrase keeps its own link keys under it, in `link/sealed/`, and erases those in the clear. The guides name `link/` as a secret.

**What was not done.** In `data/` they would be lost by a wipe, after which a node whose signer is down needs them. Beside the certified keys they would keep `key certify` from writing there, which need not have the node's passphrase.

**Cost.** One more key to decrypt at a start. Earlier backups read until the validator has rotated its keys.

**Test.** `a_node_with_a_passphrase_keeps_no_link_key_in_the_clear`.
