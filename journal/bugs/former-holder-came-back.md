# A former holder got an account back by a new draft

**Found by** a reader of [the checks for replaced keys](replaced-keys-came-back.md). Keys with no account of their own held an account and were replaced. A later draft could name them again.

**Cause.** The checks asked only the state, which shows that an account has left its first keys, and nothing of those in between.

**Fix.** A draft of new keys reads the account's statement for its earlier changes of keys, and refuses a holder that one of those has removed. An account that still has its first keys needs no statement. Both clients do this.

**Cost.** A holder who returns needs a new wallet. A second change of holders reads up to 100,000 entries.

**Test.** `test_keys_that_held_an_account_for_a_while_do_not_get_it_back`, which runs both clients.

**Left.** If the statement is longer or pruned, the draft is made with a warning. Refusing it would keep a stolen key in place until an archive is found, or millions of entries are read. Signers do not repeat the check.
The state would have to list former keys, which takes a new protocol version. `test_known_limit_keys_that_held_an_account_in_pruned_blocks_do_not_get_it_back` shows it.
