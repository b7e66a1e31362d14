# The simulator's judge excused too much, and its liars had grown weaker

**Found by** a second reader of the changes since 194854a, who held the judge against the one before 4f84686.

| Change | Verdict | Now |
|---|---|---|
| The limit for a takeover (c5ed4eae, a950858f), and the keyless holder (0d940def) | Sound. Both are back as they were | |
| A restarted process inherits when its height opened | Sound. Only nodes with a signer do, and no stall excuses their votes | |
| Held-back nodes count as down | Sound, since the judge also checks that each may have lost votes | |
| Standbys whose blocks no fit peer holds count as down, if they weigh a third (0f0c0ead) | The one excuse that the old judge lacked. It is kept, since it names just [a halt with no fix](../forgetting-votes.md#halts-that-have-no-fix) | |
| Who may sign over forgotten votes | Too wide. One `resume` or rollback excused all later processes, even while their record was marked as lost | Only the process that was resumed, or one whose record lacks votes with no mark |
| A copied guard | Too wide. It excused being held back until the signer's next start | Until the guard covers all votes again |
| A vote that a standby's peer had recorded needs no backing on disk | Too wide | Only if the record is marked as lost |
| Dates beside a heavy validator (14fa5793) | Too wide. One wrong clock excused the whole run, however many were right | Only the heights at which that validator hears no other right clock |
| Dates in general (5bc48006) | Too wide. Time could be 90 s ahead where 20 s are promised, and each excuse lasted for good | 20 s. An excuse lasts only for time that is ahead, after a block has taken a fast clock |
| Liars' clocks bypassed their tactics | Too weak | One that equivocates tells each peer another clock, or none |
| Voters skip blocks with wrong clocks (5bc48006) | **This had disarmed `Equivocate`.** Its rival blocks had random clocks, so voters with a common time prepared none in a fast round | Three rivals in four have a plausible clock |
| Copied backups took the place of half of the rollbacks with no trace | Too weak | Those are half of all lost disks again |
| Three stories got their limits and workloads back (034f34dc) | Sound. The one on thin links asserts that all are answered, where release 0.2 asserted lost turns. A fourth still allowed 45 late payments | It allows 36, as in release 0.2 |

**What stays thin.** In three seeds of five, liars and wrong clocks weigh a third, so no date is promised. No seed restores a signer: stories and the model check do.

**The model check** had a like gap. In a stall beside a liar it judged only forks. It now follows a node that signs by itself over forgotten votes to a fork, and reports that vote if none comes. A rollback excuses a process only until it finds a trace.
All 56,677,823 states of its 14 scenarios hold. With `lost-record-resumes` planted, the scenario of a liar and lost disks in a stall gives a fork in ten steps.
Its new states were tried with three bugs, and it found each: a standby that trusts an intact guard at once, one that ignores the height from which its guard is whole, and a node that ignores a guard's fresh keys.

**Test.** `the_judge_finds_a_wrong_date_beside_a_heavy_validator_that_hears_a_right_clock`.

## A reading of these changes

Another reader, who wrote none of them, held 563b5d04, 335c5223 and 8d3958d1 against the code before each. They were at least as strict but for two excuses, which are now narrowed.

| Change | Verdict |
|---|---|
| A liar shows another liar only what its node would (563b5d04) | As strict. Answers to honest nodes are as before, and the two new verdicts can only fail a run |
| Who may sign over forgotten votes, a standby's adopted votes, and 36 late payments (335c5223) | Stricter. Each new excuse is a part of the old one |
| Dates that are behind, and the lone witness (335c5223) | Stricter |
| Dates that are ahead (335c5223) | **Looser in one case.** A late round's clock that was 20 to 93 s fast excused any later lead, which the old judge did not. Time may now be only as far ahead as the fastest excused clock |
| A copied guard (335c5223) | **Looser in one case.** The judge took the running guard's word, so one that doubted itself for no reason would have excused a held-back node. The simulator must now also have copied it. No story shows this |
| Liars' clocks (335c5223) | Stronger on the whole. A liar that equivocates now seldom tells the wrong clock that the others share, but all other liars still do |
| Lost disks (335c5223) | Rollbacks are half, as in all three releases. Wipes and lost records fall from a quarter each to a sixth, to make room for copies |
| Rivals' clocks (8d3958d1) | Stronger. An equivocating leader split the honest votes in 15 of 30 first rounds, and in none with random clocks |

**Tests.** `the_judge_lets_time_be_only_as_far_ahead_as_a_clock_that_it_has_excused` and `an_equivocating_leader_splits_the_honest_votes_of_a_first_round`. Each fails with the earlier rule put back.

**Thirty rounds were too few.** The second story asked for 10 splits in 30 rounds, and later got 8. The guess was that [signing on the log's thread](../one-guard.md) had weakened the liar.
It had not: of 600 seeds, 223 split before that change (30d09124) and 220 after it. In groups of 30 the earlier code gave 4 to 15, and 5 of its 20 groups failed.
The liar's own dice allow at most 45%: it lies in four rounds of five, a quarter of its rivals have a wild clock, and a quarter are spoiled.
The story now asks for the same third of 1,200 rounds. A liar that splits only 30% passed the old story four times in ten, and passes this one less than once in a hundred.
