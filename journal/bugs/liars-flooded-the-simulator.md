# Liars flooded each other, and a seed never ended

**Found by** a sweep of new seeds, which hung in 81002444 and 81006890.

**How it showed.** In a stalled round, the liars' messages doubled about every third of a simulated second.

**Cause.** The simulator's adversary fed on itself. A liar runs a real node, and these had been resumed by an operator in the stall.

1. A replayed vote of another signer closes a link, and a node repeats its own statements on the next one.
2. `Equivocate` signs a new rival block for each proposal that the node sends, a repeated one too.
3. `LieInRecovery` showed the asker all that had been signed in its name. The liar's node adopted those rivals by rule R2, and repeated them in step 1.

**Honest nodes cannot be drawn in.** Step 3 needs statements under the node's own keys, and nothing makes an honest node sign a second proposal. It shows at most two conflicting statements of a kind from its vote set,
a bounded number of unverified ones, and relays one for each phase. In the flood's first 0.85 s the seven honest nodes sent about 4,600 of 260,000 messages. That is eight for each of their 567 new links:
a greeting and their own votes. On real sockets each link also costs the liar a handshake, and a node accepts 200 a second. After many rounds [the votes were too many](redials-multiplied-votes.md).

**Fix.** A liar shows another liar only what its own node would. What liars do to honest nodes is as before, with a new rival for each repeat.

A run with a million events in ten simulated seconds now ends as a violation. The busiest second of 1,000 seeds had 78,000. A seed that gives no verdict in 15 minutes, as when one event never returns, is reported and left behind.

**A wrong guess.** Seed 81006886 seemed to hang too. It only takes 15 s.

**Cost.** None in the product. Seeds with two liars may take another course.

**Tests.** `liars_that_are_resumed_in_a_stall_do_not_multiply_each_others_lies`, which runs away without the fix, and `a_run_that_runs_away_is_a_violation`.
