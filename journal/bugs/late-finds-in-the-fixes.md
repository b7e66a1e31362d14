# Late finds in the fixes that are still open

| Found by | How it shows | Cause | A fix to try |
|---|---|---|---|
| A tester of the fixes | A gateway's dated index has a hole if the only full node refuses its password at the first start. A retry then pays twice | `is_gone` takes `pruned` beside a lasting error for all nodes' word | [Fixed](dated-retry-paid-twice.md) |
| The same | After a run that timed out, `pay` pays an edited first row again, despite `--results` | `first_height_in` leaves out rows in doubt | [Fixed](results-missed-edited-rows.md) |
| The same | A follower whose only linked validators are not in its `peers` is ready, and fails every read. This came with [the fix of stale reads](wrong-peers-confirmed-reads.md), which we kept, since a wrong answer is worse | Readiness counts any linked voter | [Fixed](unlisted-validator-left-a-follower-ready.md) |
