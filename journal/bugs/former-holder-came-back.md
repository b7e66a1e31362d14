# A former holder got an account back by a new draft

**Found by** a reader of [the checks for replaced keys](replaced-keys-came-back.md). Keys with no account of their own held an account and were replaced. A later draft could name them again.

**Cause.** The checks asked only the state, which shows that an account has left its first keys, and nothing of those in between.

**Fix.** A draft of new keys reads the account's statement for its earlier changes of keys, and refuses a holder that one of those has removed. Both clients do this.
At first an account with its first keys was spared that reading. A tester then added a holder, removed her, and added her again.

**Cost.** A holder who returns needs a new wallet. A draft of new keys reads up to 100,000 entries.

**Tests.** `test_keys_that_held_an_account_for_a_while_do_not_get_it_back` and `test_a_holder_whose_removal_restored_the_first_keys_does_not_come_back` run both clients.

**Left.** If the statement is longer or pruned, the draft is made with a warning. Refusing it would keep a stolen key in place until an archive is found, or millions of entries are read. Signers do not repeat the check. Nor does a statement show the first holders of a joint account in the genesis.
The state would have to list former keys, which takes a new protocol version. `test_known_limit_keys_that_held_an_account_in_pruned_blocks_do_not_get_it_back` shows it.
