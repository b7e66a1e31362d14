# A rejected return was paid after a lost secret

**Found by** a tester of credit transfers.

**How it showed.** A return got `RJCT AM04`. Its bank replaced `member.secret` with `--lost` and sent the same bytes again, which were paid.

**Cause.** The new secret gives another commitment. So the gateway took its own rejected attempt for another return's, and sent the next.

**Fix.** `member key --lost` publishes under one of 64 fixed references, so the log tells any gateway when the secret last changed. A rejected attempt from before then is never passed, and gives 409 `conflict`.

A second tester found that this missed a secret which the register lacked, as after `--no-publish`. So a first publication takes such a reference too, if it has `--lost` or has just made the secret.

**Not done.** The register does not say when a secret was published. To search the statement for that would read every entry since the attempt, and fail at nodes that prune. A marker beside each rejection would be missing for all that 0.5.0 has rejected, and so stop their documented retries.

**Cost.** Such a payment can no longer be returned by a pacs.004. `--lost` takes no `--reference`.

**Still open.** A secret that was replaced by release 0.5.0, or by one that `--no-publish` has made, leaves no such trace.

**Tests.** `a_rejected_return_is_not_paid_once_its_banks_secret_is_replaced` and `a_rejected_return_is_not_paid_after_the_loss_of_a_secret_that_the_register_lacks`.
