# A faulty validator got all of a node's votes with each new link

**Found by** a sweep of new seeds. Seed 82001155 ran away on 4e4d7351.

**How it showed.** While only commit votes were lost, a height went through 80 rounds in 12 s. A liar sent other validators' votes, lost its link for that, and dialled again about a hundred times a second.
Each of two honest nodes sent it about 20,000 votes a second.

**Cause.** A node repeats all its votes of the open height on each new link, with no limit. [An earlier entry](liars-flooded-the-simulator.md) took that for eight messages a link, which holds only in the first rounds.

**Fix.** After a repeat to one peer, the next one waits 5 ms for each vote, also on a new link. It is put off and not dropped. The same limit covers a peer that asks for the votes.

**Left as it is.** A new link also resets the 100 ms between two answers to an inquiry or a request for certificates. That gains a liar one answer and four certificates for each handshake, however long the stall.

**Cost.** A peer that links twice in a row waits about 20 ms for its second copy, or a second in the hundredth round. Simulated liars run real nodes, so theirs repeat less too. The story dials for its liar.

**Test.** `a_liar_that_dials_again_and_again_is_not_sent_every_vote_each_time`. Its honest node sent 4,490 votes in a second without the fix, and 482 with it.
