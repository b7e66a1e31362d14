# A forger's lie got the true validator banned from sync

**Found by** reading, during the fix of [reads that a forger confirmed](wrong-peers-confirmed-reads.md).

**Cause.** Sync bans a peer that sends bad history for 60 s, by its name. A new node knows only genesis, so a forger of those keys links under a validator's name. The ban stayed when the true validator took that name over.

**Fix.** A ban ends with its link. A peer that returns under that name within the 60 s is asked only when no trusted peer can answer.

**Cost.** A lying validator that links again is asked while no other peer is of use. It could already come back as a guest.

**What is left.** The ban stays if the true validator's link takes over with no break. That was not tried with real links.

**Tests.** `a_validator_is_asked_though_a_forger_of_its_old_keys_has_lied_under_its_name` took 59 s before the fix. `a_liar_that_links_again_is_asked_only_if_no_other_peer_can_answer` bounds the cost.
