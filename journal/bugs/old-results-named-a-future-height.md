# Results from a longer test network stopped `pay`

**Found by** a tester who rehearsed a file with release 0.4.0, and paid it on a younger network with the same `--results`. The run failed with `not_found`.

**Cause.** Those results name no network, so their first height was taken for the start of the file, and a statement was asked for from there.

**Fix.** A height above the newest block is of another network, and is left out.

**Test.** `results_that_name_no_network_and_a_height_to_come_stop_no_payment`.
