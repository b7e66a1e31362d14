# A handover that replaced all of a resumed node's keys held it back again

A tester of the known limits showed it on real processes: one block committed after the `resume`, and the chain halted.

**Cause.** New keys made the process start its seat rule afresh. It treated the seat's id as newly named, though it was the very one that its operator had let it use.

**Fix.** The operator's word holds for as long as the id is the same.

**Test.** `one_resume_outlasts_a_handover_that_replaces_all_keys`.

**Left open.** A restart before the resumed node's claim applies still takes a second `resume`. The word could be stored with the record, but is not: the owner of the adopted id may sign again while the resumed node is down, so a stored word would sign beside it with nobody looking. That trades a halt for a chance of a fork. A file that the node kept beside the core would have the same flaw, and would put a rule of signing where neither the simulator nor the model check runs it.
`known_limit_a_restart_just_after_a_resume_needs_no_second_one` is expected to fail.
