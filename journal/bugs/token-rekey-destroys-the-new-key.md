# Overlapping rekeys destroyed a token wallet's key

**Found by** a tester of operators' tools.

**How it showed.** Two `account rekey` on one wallet in a token, started together. One settled. The other failed, and destroyed both new keys.

**Cause.** Both picked the same label, and the failure path destroyed every object with that label. For a wallet of release 0.2, each also drew an
owner of its own, and only one was written to `token.json`.

**Fix.** A call's objects get a random id, and its failure destroys only objects with that id. Handles would not do: after a dropped session one may name
another object. A lock in the directory orders the processes of one machine, and the owner is checked under it. Labels keep their form, which earlier
releases and the Python client parse.

**Test.** `neither_a_signer_nor_a_copy_of_a_wallet_erases_the_wallets_keys_in_their_token` holds one rekey inside the token while another settles.

**Cost.** If copies of a wallet on two machines pick one label and the later one is killed before it cleans up, the label names two keys. Nothing is
lost, but the spare one must be removed with the token's own tool.
