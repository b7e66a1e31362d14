# One kind of the uploader's work starved the others

**Found by** the fault check on 16 hosts of an overloaded machine, which "waited 60 s for block 699 to be archived". Two nodes said `archived: 0` for 168 s with no trouble, and a third stayed at 669.

**Cause.** The power loss just before looked like the cause, and was not: the roots are on disk, and the third node said 489 before and after it. The two others had been wiped, and each lacked the roots of 13 or 14 epochs that only the archive had.
A pass over an epoch took 0.3 to 10 s under that load, and 0.2 s once the load ended. Each epoch needs two passes, and one ended every 2.3 s, so the uploader was never idle.
Its order was strict: what is due to be pruned, then uploads, then the archive's past, then what peers would prune. So the past got no turn, and uploads stood still for 20 to 30 s after each snapshot, while old epochs were read back.

With five years of history those waits are months. A node that is newly set to prune would upload and mend nothing until it had read back all of its past. A wiped node would let no peer prune until it had read its whole archive.

**Fix.** The four kinds take turns, and uploads and repairs get two in five.

**What stays.** A wiped node says `archived: 0` until it has read its whole archive, which it does newest first. By calculation, 140 TB take 32 days at the default 400 Mbit/s. It votes, uploads and prunes meanwhile, and answers 410 for what it cannot yet search.
No order helps a store that is slower than the chain.

**Cost.** While there are uploads to catch up on, room on the disk is freed at a third of the pace or less.

**Test.** `the_epochs_that_only_the_archive_has_do_not_wait_for_a_backlog_of_uploads`.

**The same run broke the rule that each payment gets an outcome,** by a fault of the check's own. A long order waits for version 4, and is paid as a plain order if the run ends first. That order was drafted before the wait, so it was last valid at 160 and was sent at 1027.
The node rightly called it expired. It now gets a new life, and the rule is unchanged. `test_an_order_that_waited_in_vain_for_version_4_is_paid_with_a_new_life` shows it.
