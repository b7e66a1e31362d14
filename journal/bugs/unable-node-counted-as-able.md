# A node that could not work was seated, or counted as voting or ready

**Found by** testers of history, of known issues and of the manual. A newcomer took its seat without the log of references, and payments stopped. A wiped node counted as voting while it fetched that log. A switch counted on keys whose passphrase was gone, and `schedule check` on a home that could not be written.

**Cause.** The status, the list of the missing and the pledge of keys each had their own idea of a working node. A passphrase was read only at the start.

**Fix.** `Hindrance` is the one list behind the status, the missing and the word to peers. The executor pledges no key unless `ReferenceLog::serves`, which the API asks too. Key files are opened again when the passphrase changes. A signer compares the PIN's file with that of its login, since a try would use one of the token's few.

**Weighed.** A new reason among the missing would fail the parsers of 0.4.0, so `behind` and `restarting` serve. The executor cannot read the enum, which lives in the API's thread, so they share only the test of the log.

**Cost.** A passphrase's file must stay in place, and a signer restarts after a change of its PIN.

**Tests.** `cli/hindrances.rs`, `a_switch_waits_for_a_node_that_cannot_judge_payments` and `a_key_whose_passphrase_is_lost_does_not_count_as_ready`. The PIN has none.
