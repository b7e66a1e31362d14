# A thief could hold up the replacement of the keys it had stolen

**Found by** the developer of the schedule, who left it open.

**How it showed.** The thief used up the validator's sequence numbers, so the rightful node's report of readiness never committed. With the default `min_ready` of 0.9,
the replacement of a seat of over a tenth was postponed until it lapsed.

**Cause.** The default was chosen for changes of suite, where every member's keys change.

**Fix.** `--replace-keys` defaults to 0.67. No other member's keys change, so the quorum that is ready before the switch is as able after it.

**Test.** `a_seats_keys_are_replaced_with_no_report_from_that_seat`.

**Cost.** The seat has no vote until its node has the new keys. A seat of a third or more must still report, but its thief is past the fault bound.
