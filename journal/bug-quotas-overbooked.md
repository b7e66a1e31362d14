# A lower limit let one bank use up another's quota

**Found by** a tester of the schedule.

**How it showed.** With 12 accounts and a new limit of 18, each of two banks was given a quota of 6. One took the 6 places that were left.

**Cause.** The quotas divide three quarters of the limit, whatever exists already. That formula decides verdicts, so another would take a protocol version.

**Fix.** A node's API refuses a proposal that lowers the limit, or ends a list of openers, if the quotas would then promise more than the room that is left. The ledger's
own code works that out. The chain's verdicts do not change.

**Test.** `a_limit_that_leaves_no_room_for_its_quotas_is_refused`.

**What is left.** Accounts that are opened between the proposal and its activation, a proposal through a node of an earlier release, and the activation of version 3 on a
network that is already past its common room. No money is at stake: an opening is rejected, and a higher limit mends it.
