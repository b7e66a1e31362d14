# A dry run passed without the keys, and a signer was told a wrong life

A tester of wallets ran a wallet from before a rekey. The dry run passed, and the real run stopped and called every row in doubt, though it had signed nothing. The keys were looked up only after sending had been noted as begun.
They are now looked up first, and in a dry run from a wallet too.

Another found that an offline signer was told half of a draft's life after the block time had doubled, since it was reckoned from genesis. With no node the life is now given in blocks.

Tests: `a_wallet_that_lacks_the_keys_fails_a_dry_run_and_leaves_no_row_in_doubt`, `a_draft_is_shown_whole_with_its_signers_unless_it_was_altered`.
