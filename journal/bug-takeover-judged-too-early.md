# Two seeds missed the limit for a takeover

**Found by** the simulator, in seeds 62019564 and 62025198 of the code of that time.

**How it showed.** The active node lost its signer, and the standby had signed nothing 5 s later.

**Cause.** In both seeds the signer had signed at only two heights. Such a signer cannot rule out that it was restored from a snapshot, so the standby waits as any node does: for two new heights, or for a stall.
A sweep over the moments and kinds of failure showed which wait is too long. On a moving chain a takeover took up to 4.2 s. Where every quorum needed the validator it took 4.9 to 5.1 s:
the lease of 2 s, and then the 3 s in which the restarted process had to see the stall for itself.

**A wrong fix.** The judge was first made to wait until the signer had signed at three heights, and before that had been given a longer limit for slow blocks. A second reader held that this narrows the promise. Both are undone.

**Fix.** A process that restarts itself for its signer tells its heir how long the open height has stood. The heir needs the same evidence as before: that height has been open for a whole stall, and a quorum answers from it afterwards.

**Test.** `a_standby_takes_over_within_five_seconds_however_little_its_signer_has_signed`. The seeds themselves take another course on today's code.

**What lost.** To spare the standby the wait. It cannot know whether the first node had waited for new heights, or had resumed in a stall on a restored guard.
