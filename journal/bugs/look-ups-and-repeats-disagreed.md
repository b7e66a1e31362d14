# A look-up, a repeat and a dry run disagreed about one payment

**Found by** testers of the ledger, the gateway and upgrades, and a reviewer of the known limits.

| What showed | Fix |
|---|---|
| An entry in the log hid a dated payment under the same reference | [The one search](../one-fate-for-a-payment.md) reads a dated account's statement too |
| A fresh dated payment had no look-up if the entry before it was pruned | Nodes are then asked for its receipt |
| A pruned payment from before version 5 had a repeat, but no look-up. Its repeat could also fail the other callers of its bulk | The gateway answers from the wallet's list, and the error stays with its own payment |
| `receipt get` called an accepted hold unpaid | It reports the hold's end |
| After a change of the block time, a hold's repeat was a `conflict` | A hold that differs only in its count of blocks is the same |
| A dry run passed suspended receivers, and those of another asset | It judges both. A node's list of accounts says what each takes |

**Costs.** The repeat of a hold with another duration now gets the first hold. Nodes of earlier releases do not say what an account takes, so a file with over 128 receivers is not checked for that there.

**Left.** Once a hold's blocks are pruned, nothing proves how it ended. The log has the acceptance only under the receiver's own random reference, and has no expiry at all.
A derived reference for acceptances would not do. The log is read by sender and reference, which a hold's id does not give, and a missing entry could mean an expiry, a liar or an earlier release. [Version 7](../version-7.md#the-logged-end) logs each lasting hold's end under its pledge, which a gateway has when it gets a repeat. An id still does not give that.

**Tests.** Those of `crates/keyturn/tests/cli/wallets/agreement.rs`, and `a_pruned_payment_from_before_the_raise_is_looked_up_and_fails_no_other_callers`.

**Expected to fail:** `known_limit_the_end_of_a_hold_is_known_once_its_blocks_are_pruned`.
