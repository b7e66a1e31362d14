# An order was made again under the right spelling of its name

**Found by** a tester of upgrades, whose issue under `Emission/1` created money again as `EMISSIONXXX/1`. A tester of the clients had Python pay a dated `AAAADEFF/TX-1` again with another amount.

**Cause.** The search for rare spellings kept only payments and holds that had taken effect, and was skipped unless one had the same amount. For a dated account, Python left the usual spellings to that search too.
So the command line also paid a rare spelling again if the amount differed.

**Fix.** [A payment's names](../the-names-of-a-payment.md) depend on its text alone. The index keeps every order of the sender, in a new directory, since those of 0.5.0 lack some for good.

**Cost.** [More names are hashed](../the-names-of-a-payment.md#cost).

**Tests.** `every_route_of_a_lasting_account_sees_the_same_names`, `an_issue_that_the_index_of_release_0_5_has_left_out_is_not_made_again` and `test_every_route_sees_the_same_names`.
The last also showed that Python's look-up missed a dated payment that was rejected under a rare spelling.
