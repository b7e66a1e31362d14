# `pay` gave settled rows a height up to which they were unpaid

**Found by** a tester of wallets, and by two who followed up leads. It showed for dated rows at a node that prunes, whose results then lost their outcomes, for rows in `conflict`, and after a slow search.
A reviewer also saw that a row which an earlier run had sent was `not_sent` again, as [before release 0.3](not-sent-replaced-unknown.md).

**Cause.** One flag and one height stood for the whole file, and that height could be above the state that had been read.

**Fix.** Each row has [its own proof](../one-fate-for-a-payment.md), with the height of the state that it rests on. No row is `not_sent` any more, since nothing shows an order that is on its way.

**Cost.** The rows of a new file that is stopped are `unknown` too. Their `unpaid_through` and their reason tell them apart.

**Tests.** `rows_whose_blocks_are_pruned_are_not_called_unpaid_and_keep_their_results`, `a_row_in_conflict_is_not_called_unpaid`, `a_slow_search_claims_no_block_that_it_has_not_read` and `a_stopped_run_leaves_in_doubt_what_an_earlier_one_has_sent`.
