# A node answered 410 for what it held or could get

**Found by** the fault check, and a tester of history.

**How it showed.** The first read of a damaged object gave 410, though `mend_from` had a copy. One damaged body failed a whole range of `/v1/archive/bodies`.

**Cause.** A look-up answered before the uploader had tried to mend. The range dropped what it had read.

**Fix.** A look-up that meets damage waits up to five seconds for the uploader. It says 410 only if that could not mend it, and otherwise "busy", so the client asks again. A range ends before the damaged body, and a node whose archive lacks a body looks on its disk.

**Tests.** `a_lost_damaged_or_swapped_object_gives_no_wrong_answer_and_is_mended`, which no longer lets 410 pass for a lost index, and `a_range_of_archived_bodies_ends_before_one_that_is_damaged`.

**Cost.** While a damaged archive cannot be written, such look-ups stay "busy".
