# After the raise, a refused start of 0.3 costs the signing record

A tester of the operator's tools showed it on real processes. This bug is open.

**How it showed.** One start of 0.3 on version 5 called the record damaged, replaced it, and only then exited. Back on 0.4 the node was held back in a halt.

**Cause.** Release 0.3 opens the record before it looks at the committee's version, and the directory's fence is the same on versions 4 and 5.

**What was weighed.** A higher fence would stop 0.4.0 too, which accepts just the same one, and a rollback to that must work. Moving the notes that 0.3 takes for damage would not help, since 0.3 writes any record anew without its seat ids.
So the fence rises only with protocol version 6, which 0.4.0 cannot run anyway (`a_directory_on_version_6_stops_earlier_releases_before_they_rewrite_the_record`). Nothing unsafe follows on version 5: the record counts as lost.

**Expected to fail:** `known_limit_a_directory_on_version_5_stops_release_0_3_before_it_rewrites_the_record`.
