# Odd joint accounts made every read of the supply megabytes long

**Found by** a tester of the ledger.

**How it showed.** One account opened 60,000 empty joint accounts, each with another mix of suites. `/v1/supply` grew from 1.7 KB to 13.5 MB for good, and `account show`, which reads it, took 40 times as long.

**Cause.** The ledger kept a sum for each set of holders' suites, and the route listed them all. Five schemes allow over a million such sets.

**Fix.** The sums serve only to say what a freeze stops. A suite that has all schemes of another holder's changes no such answer, so it is left out.
That leaves at most 6,222 groups for an asset, by enumeration, which is still 1.2 MB. So the route lists the 128 richest mixes of each asset, and merges the others into one group.

**Cost.** With more than 128 mixes, the figures for a freeze are approximate by what the merged group holds. Empty accounts cannot push a funded group into it.

| Option | Why not |
|---|---|
| A query field that leaves the groups out | Nodes of 0.4.0 refuse unknown fields, and the page and `schedule show` would still get megabytes |
| Keeping only the deciding suites with each account's keys | Execution reads those, so a mistake would change verdicts |

**Test.** `odd_mixes_of_holders_keep_the_list_of_groups_short_and_hide_no_money_from_a_freeze`.
