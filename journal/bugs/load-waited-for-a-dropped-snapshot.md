# A node that met damage stayed in `catching up` for good

**Found by** reading, after a test failed once on an overloaded machine: a node had no state for 96 s while its headers rose, and logged nothing else.

**Cause.** A node that cannot load its state, as after a skip, asks peers for a snapshot. Once it has checked the past, it begins its own load too. If that met a damaged epoch and the snapshot's manifest then came,
each waited for the other. No chunk was asked for while the load awaited mending, and the load did not begin again while a snapshot was being restored. Only a restart helped.

**Fix.** A load that awaits mending drops the snapshot.

**What is not shown.** The new test gives the same log without the fix. But it needs a skip, and no way to a skip was found in the test that failed. That test's steps passed in all of 84 runs on the earlier build, 49 of them with peers that kept being frozen.

**Cost.** None.

**Test.** `a_load_that_meets_damage_while_a_snapshot_is_asked_for_goes_on_once_that_is_mended`.
