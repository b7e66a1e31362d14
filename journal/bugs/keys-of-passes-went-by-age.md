# The keys of passes and warrants went by their age

**Found by** testers of the core, of closed networks and of operators' tools, each by itself.

**How it showed.** A closed network stayed halted at a switch once a validator had rotated its key ten times. Eight refused rotations shut a standby out. Eight runs of `rekey --prepare` locked a wallet out.

**Cause.** Only the last eight keys of each scheme signed a pass or a warrant. A node listed its key files by name, so `ed25519.10.key` counted as older than `ed25519.2.key`. Python took the last 24.

**Fix.** The limit of eight is gone. A node warrants first with the keys that its two newest verified committees name, then with those that its ledger has for later, and then with the rest while a peer has room.
A client cannot read its account before it has a token. So it signs with all its keys, and if they are more than 24 it tries selections in which every choice of one key a scheme is whole once. It keeps the selection that a node took.

**What failed.** Sorting the files by number mends only the tenth rotation. Signing with every key fails at 19 ML-DSA keys, since a peer keeps 96 KiB of warrants and drops the rest in silence.
The new test then found that `pass new` wrote files which no command could read: seven ML-DSA keys pass the 64 KiB of a key file. That limit is now 2 MiB for JSON.

**Cost.** A wallet with nine to 24 keys signs with them all. One with more pays a refusal for each selection before the right one, once in a process, and its `pass new` needs a node. A refused `key rotate` still leaves its key.

**Test.** `a_wallet_with_more_keys_than_a_pass_holds_pays_and_writes_a_pass`, `a_validator_with_more_keys_than_a_link_holds_reads_and_certifies`, `every_choice_of_one_key_a_scheme_is_whole_in_some_pass` and `test_a_wallet_with_more_keys_than_a_pass_holds_still_pays`.
