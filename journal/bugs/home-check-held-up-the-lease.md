# The check of the home could cost a node its signer

[That check](unwritable-home-halted-a-handover.md) is new, so no release had this fault. Its finder is not recorded. This entry was written afterwards, from commit 2f4b75cb.

**Cause.** The thread that renews the signer's lease also tried a write in the home each second. A busy disk could hold that up for longer than the lease.

**Fix.** The check has a thread of its own.

**Test.** None holds up that write. Those of `readiness.rs` cover the check itself.
