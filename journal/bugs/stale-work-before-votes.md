# Stale work waited before votes at a signer

**Found by** a tester of links. When a wave of validators returned, signers of 100 ms halted the chain for 40 s. One of 400 ms halted it for minutes once it was needed.

**Cause.** One thread signs all that waits, and releases nothing until it is done. Answers to restarted peers were put off only for slow schemes, and not for keys in a signer. And votes of heights that were long decided were still signed.

**Fix.** Answers by a signer's keys go one at a time, and only while nothing else waits. A vote is dropped unsigned once one waits that is two heights later.

We kept the votes of the height before. On a slow disk they often share a write with the next height's, and peers take them as a sign of life.

A third find, that a restarted node spent its signer on handshakes which had timed out, went with [the turns at the signer](idle-calls-kept-validators-apart.md).

**What is left.** A signer that is slower than the blocks, but under a second, still shows in no status.

**Tests.** `a_vote_waits_for_no_answer_that_a_signer_must_sign` and `a_vote_waits_for_none_of_the_heights_that_are_long_decided`. Both failed before.
