# No seed drew four faults that halted real networks

**Found by** testers on real processes, after tens of thousands of seeds had passed.

**Cause.** A storm's faults last at most 30 s, and the judge expects no block while a rule stands between two members of the quorum. Signatures took no time, and only liars ran twice.
A log of references could be cut, but came back at once, and nothing checked what its node pledged meanwhile.

**Fix.** A storm now also holds back the replies that carry the log, and the judge sees that no node reports ready without it. The other three need a long build-up or a bare quorum, so they come after the calm.
That also leaves each seed's earlier draws as they were.

To show that the draws bite, each fix was turned off again:

| Fault | Turned off | Failed |
|---|---|---|
| A slow signer that is then needed | Dropping outdated votes | 4 of 11 runs that drew it |
| A left machine | Counting its questions and answers apart | 1 of 13 |
| A log that is still being fetched | Pledging no key without it | 4 of 150 seeds |
| A lost link in a bare quorum | Asking for certificates at once, and following a third's date | 11 of 24 |

**A wrong guess.** The limit of 30 s for a block caught no lost link, since the longest gap was 29 s. With the fixes it was 5 s, so that run must also end with four blocks in 30 s.
In seed 34000014 that failed with the fixes too. Neither end of the link took the third validator's date, so each height took seven rounds and 10 to 20 s.
A third of wrong clocks beside a lost link is beyond the promise on dates, and is no longer drawn. P5 assumes nothing of clocks, so a second reader asked for that case to be kept.
It took a search of 27 sets of three clocks to find it again: all three must differ, and on version 6 the third validator's must be the slowest. Blocks then take 11 to 21 s, in rounds 6 to 9, and that did not grow over 30 blocks.
`blocks_keep_their_pace_with_a_lost_link_beside_two_wrong_clocks` holds it to the seeds' pace. It passes since [the link's ends give up their rounds](one-lost-link-slowed-blocks.md#far-apart), with four blocks in 22 to 27 s.

**Not drawn.** The three never meet each other, a liar, or payments.

**Test.** `a_thousand_seeds_keep_every_promise`, which also counts how often each was drawn.
