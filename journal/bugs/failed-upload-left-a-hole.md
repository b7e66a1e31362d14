# One failed upload left a hole that broke audits, `restore` and look-ups

**Found by** a tester of custody, with a bucket that refused one epoch's bodies and took the rest.

| How it showed | Cause | Fix |
|---|---|---|
| After any outage, epochs went up out of order, and an audit meanwhile failed a true archive | The uploader passed over a failed epoch at once, and the scrub chose epochs that were not yet uploaded | Later uploads wait while the failure may be the store's: until the epoch has failed three times just after other writes, or for ten minutes. The scrub stays below them |
| The node answered 410 for receipts that its archive held | It pruned past the failed epoch, which has no index, and no look-up can search across such a one | Pruning stops at an epoch that was never uploaded |
| `restore` left a node with no state | It returned at a lacking epoch or handover, before snapshots and bodies | It takes all below the hole, and then fails with its name |

**What was not chosen.** If uploads waited for good, one bad object would end them all. An audit that stopped at a hole with success would pass a lost epoch. So a hole that lasts is `missing`, which is true.

**Cost.** While one epoch cannot be uploaded, the disk fills, and `KeyturnArchiveFailing` fires.

**Tests.** `later_uploads_wait_while_a_failed_one_may_pass_and_pruning_never_goes_past_it`, `all_below_a_lacking_epoch_or_handover_is_restored_and_that_is_named`.
