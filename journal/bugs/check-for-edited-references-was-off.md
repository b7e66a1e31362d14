# The check for edited references failed in silence

**Found by** a tester of wallets, in three ways. Each paid a row twice.

| Cause | Fix |
|---|---|
| A page of the statement needs the account's entry before it. If that was pruned, the check found no duplicate | It reads the first 21 blocks whole. If those are pruned too, the file stops |
| It knew a run only by the rows that the file still had | Any payment since the file's first outcome counts. So does one with another creation time |
| One node's log decided which rows were paid | All nodes' answers are joined |

Stopping at every pruned page was simpler, but a monthly payroll could then never finish an interrupted file at a node that prunes.

A tester of this fix found two more faults. A page needs the account's last two blocks, and not one as assumed, so a begun file still stopped at a node that prunes. The page now goes on from the hash in the last whole block.
And an edited row that was all of the file's first run lies before the first outcome that the file still has. The check now reaches back as far as the file of `--results` does, and a run that it stops leaves that file as it is.
With no such file, [the machine's notes](first-run-was-forgotten.md) tell that run from last month's.

**Costs.** A begun file reads the statement up to the tip. It needs `--allow-duplicates` if an open row's receiver has had that amount from this account since, or if the run's blocks are pruned.

**Left.** A file whose references are all new is a new file. A spelling of an earlier release outside the set that is searched for is caught only by this check, and so only if another row is known as paid.
Comparing receivers and amounts with all history would stop every monthly payroll.

**Tests.** Those of `crates/keyturn/tests/cli/wallets/duplicates.rs`.

**Expected to fail:** `known_limit_a_reference_finds_what_release_0_3_paid_with_any_number_of_separators` and `known_limit_a_trimmed_reference_finds_what_release_0_1_paid_with_any_padding`.
