# One party took all holds

**Found by** a reviewer of the known issues, and shown on a real node.

**How it showed.** One account opened 130 others, and each held one unit as often as it might. Another account's first hold was then rejected as `too_many_holds`, which can last for 85 hours.

**Cause.** An account got about a ninth of the room that was left, and accounts cost nothing. So each further one took a ninth of the rest, down to the last slot.

**Fix.** [Version 6](../version-6.md) shares only half of the holds in that way. A quarter is for accounts that have none, and a quarter is kept in quotas for the accounts of genesis, which nobody can multiply.

**Cost.** Accounts that are not in genesis have half as many holds between them.

**What is left.** A few dozen accounts still limit every account that is not in genesis to one hold, and whoever opens 262,144 can take that too. The chain cannot tell those from a bank's customers, since an account does not record its opener.
To record it would change every leaf, proof and snapshot. A list of openers prevents it. `known_limit_an_account_that_is_not_in_genesis_can_hold_whatever_others_hold` shows it.

**Tests.** `every_account_of_genesis_keeps_its_quota_whatever_all_others_hold` and `from_version_6_an_account_of_genesis_holds_up_to_its_quota`.
