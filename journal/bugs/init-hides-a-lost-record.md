# `init` hid a lost signing record

**Found by** three testers, of disks, of the operator's tools and of the review's sites.

**How it showed.** Two founders had only `keys/` left, and ran `init` as the manual says. Both voted in a halt with no decision, and a settled payment's
block was replaced.

**Cause.** `init` wrote an empty, intact record for every founder, for every home with no keys, and for any validator whose weight one node gave as 0.
It cannot know whether keys have voted. Only the command that makes them can.

**Fix.** `init` writes none. `genesis descriptor`, `join` and `key replace` write one with the keys that they make, unless the record holds votes. It
names those keys, so it does not vouch for older ones that are put back beside it. A follower's record is always lost, and a node clears its mark only
while it holds the committee's keys.

**Tests.** `a_home_that_init_makes_for_a_founders_old_keys_is_held_back_in_a_stall`, `a_record_that_was_made_for_new_keys_does_not_vouch_for_the_old_ones`.

**Cost.** A founder that carries only `keys/` to its machine, or whose descriptor an earlier release made and this one runs `init` for, is held back if
the first block needs it. Nothing tells that from a lost disk.
