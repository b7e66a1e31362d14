# A newcomer counted one that never started as reached

**Found by** a tester of new seats. One proposal added two validators. One never started, and the other lacked a link to a member. It reported ready, and the chain halted at the activation.

**Cause.** Newcomers cannot prove to each other who they are until they are seated, so each counted all the others towards its quorum.

**Fix.** Another newcomer counts once it has reported. Two that need each other would then wait for ever. So in the last six blocks before the cut-off, one that reaches every member that is ready counts the other newcomers too.

**Weighed and dropped.** The same exception at any time: when reports open nobody is ready, so it would always hold. Counting only newcomers without which `min_ready` cannot be met: with two of seven down, two newcomers would wait for each other.

**Cost.** Newcomers that need each other report late, so a lost report postpones them by an epoch.

**Open.** The links between newcomers are not tried. A member that first reports in those six blocks may have been taken to be down.

**Tests.** `a_newcomer_that_has_not_reported_does_not_stand_in_for_a_ready_member_out_of_reach`, `known_limit_newcomers_that_need_each_other_try_the_link_between_them`.

`known_limit_a_member_that_reports_after_a_newcomer_counts_only_if_they_have_a_link` shows the late member. No message takes the newcomer's report back, and one would need a new protocol version.
For the links between newcomers no fix was tried, and none is shown to be impossible.

Of two newcomers that need each other, the first must reach every ready member, since it cannot know that the other runs. `known_limit_two_newcomers_need_no_link_to_a_member_that_they_could_do_without` shows the postponement that this can cost.

**Replaced.** [Accepted handovers](../accepted-handovers.md) took the place of this fix and its tests.
