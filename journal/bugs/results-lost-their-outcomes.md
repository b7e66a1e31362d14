# A repeat of `payment submit` wrote `unknown` over settled rows

**Found by** a tester of a treasury's tools. A file was submitted again from a new machine, after nodes had pruned its block. Its results lost their outcomes, ids, heights and times.

**Cause.** A run wrote only what it had learnt itself.

**Fix.** Where a run lacks something about an order, it keeps what the old file says under that order's id. Leaving the whole file alone would have kept another draft's results, or lost this run's news.
The report and the exit status still rest only on proofs, so they can say `unknown` where the file says `settled`.

**Cost.** Such a run reads the old file into memory.

**Test.** `a_repeat_keeps_the_results_that_nodes_have_pruned`.
