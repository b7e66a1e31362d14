# A new seat reported ready before it had its links

**Found by** a tester of readiness. A replacement that could reach one of two other validators reported ready, and the chain halted at the activation.

**Cause.** Only members were told the members' addresses. So a newcomer or a replacement first tried its links when it was seated, and a report cannot be taken back.

**Fix.** A guest that proves the keys which the pending proposal would seat is told the addresses, and dials them. A new seat that the next committee needs reports only once it and the voting
validators that it has links to are a quorum there. Its log names those that it lacks.

**Weighed and dropped.** Letting the coming keys prove a link's identity. That state would have to outlast a cancelled or displaced proposal, or the seat would stay a guest after its activation. The request carries its own proof, and leaves nothing behind.

**Cost.** Until its activation a new seat is [a guest](new-seat-had-no-place.md) of each validator. Earlier releases tell it no addresses, so if it knows only those and is needed, the change waits until its `peers` lists a quorum.
Newcomers of one proposal cannot try the links between themselves, and [go by each other's reports](absent-newcomer-counted.md).

**Tests.** `a_needed_new_seat_that_reaches_only_one_validator_postpones_the_change_until_it_reaches_more`, `only_a_guest_with_the_keys_of_a_new_seat_is_told_the_addresses_and_dials_them`.

**Replaced.** [Accepted handovers](../accepted-handovers.md) took the place of a new seat's checks before its report.
