# A needed voter's slow clock halted the chain for a whole turn of the committee

**Found by** seed 7065487 on 289d7e57. Seven of ten validators, all needed, committed nothing for 30 s.

**Wrong guess.** The first reading blamed a slow disk, and three nodes that did not catch up. The disk had been quick again for over a minute, and those three were the liars.
The votes showed that one honest validator never prepared, and that the others refused its own block.

**Cause.** That validator's clock was 22 hours slow. Liars and wrong clocks weighed over a third, so it found no common time, and refused every block that was ahead of its own clock.
The other validators did find one. From round 6 on, [leaders try their clock in every other turn](../proposer-time.md#choices), so the first block that all voters take was due in round 16, or when the slow one led.
Each of those rounds waits for its full timeout, which grows. The promise about dates is void in such a network, but P5 assumes nothing about clocks. With 150 validators a turn has 150 rounds.

**Fix.** A leader keeps the parent's time once it has seen a slow round's proposal fail, if it also hears a clock that is over 10 s behind the common time. So a slow clock costs the fast rounds and one slow one.

| Option | Why not |
|---|---|
| Alternate by round, and not by turn | After a halt, half of the heights that lose their fast rounds would date their payments before the halt |
| Only the failed proposal, or only the slow clock | Either is common just after a halt, with the same effect. Both together are rare |
| Drop the rule of turns | A voter can follow a slow clock that the leader does not hear. The turns are the bound for that case |

**Test.** `a_needed_voter_with_a_slow_clock_that_hears_no_other_costs_one_slow_round`. With 16 validators, a block took 42 s before the fix.
