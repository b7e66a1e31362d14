# Results called rows settled that another network had paid

**Found by** a tester of wallets. A firm rehearsed a file on a test network. The real run stopped for short funds, and its results still said `settled`.

**Cause.** Results keep an earlier file's outcome for a row that the run knows nothing of. That file named no network.

**Fix.** Results have the column `network`, and rows of another one are not kept.

**What remains.** Results of 0.4.0 and before name no network. Their rows are [checked by their times](old-results-counted-on-any-network.md). Release 0.4.0 pays new results only with `--ignore-column network`.

**Test.** `results_keep_no_outcome_of_another_network`.
