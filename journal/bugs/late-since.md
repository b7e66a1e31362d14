# A late `since` paid twice

It was a known issue, and a tester of wallets showed it on real processes in three ways: `Client::pay` with a late `since`; a copy of a wallet on pruning nodes before version 4; and a
draft from `account.json` before version 4. A review added `since: None`, which skipped the search altogether.

Each took the caller's word for where the first attempt could be. The caller of a restored wallet is the one who does not know.

Whatever signs now [searches from genesis](../one-search-before-signing.md), in every version. With no wallet, the machine keeps the record beside its anchor.

Tests: `a_copy_of_the_wallet_or_a_draft_skips_no_pruned_block`, `no_call_of_the_library_pays_a_reference_twice`.

Cost: before version 4, a wallet with no record stops on pruning nodes, where `--since` let it go on. `Client::pay` with `None` makes one search.
