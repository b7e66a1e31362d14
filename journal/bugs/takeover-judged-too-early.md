# Two seeds missed the limit for a takeover

**Found by** the simulator, in seeds 62019564 and 62025198 of the code of that time.

**How it showed.** The active node lost its signer, and the standby had signed nothing 5 s later.

**Cause.** In both seeds the signer had signed at only two heights. Such a signer cannot rule out that it was restored from a snapshot, so the standby waits as any node does: for two new heights, or for a stall.
A sweep over the moments and kinds of failure showed which wait is too long. On a moving chain a takeover took up to 4.2 s. Where every quorum needed the validator it took 4.9 to 5.1 s:
the lease of 2 s, and then the 3 s in which the restarted process had to see the stall for itself.

**A wrong fix.** The judge was first made to wait until the signer had signed at three heights, and before that had been given a longer limit for slow blocks. A second reader held that this narrows the promise. Both are undone.

**Fix.** A process that restarts itself for its signer tells its heir how long the open height has stood. The heir needs the same evidence as before: that height has been open for a whole stall, and a quorum answers from it afterwards.

With the judge put back, one seed in 2,500 still failed, as the first two had: a validator that had just got its seat, a moving chain, and slow blocks. So the node that is served now tells its signer the height of rule R3, once it has
reached it. That node started after the signer did, so only this run of the signer can have signed there or above, and a standby knows its votes from that height on. A guard that is lost gains nothing by it.

Seed 84003560 then missed the limit by 0.15 s. Its first node had found that height, resumed in a stall one block below it, and failed. It told the signer only of a height that it had reached, though the standby
checks that for itself. In seed 85023606 the first node failed 20 ms after it had reached the height.
It now tells the signer as soon as it knows it. The answers that give that height also show the votes of a running copy, and then the guard counts as reset instead.
A first form changed the status of nodes with no signer too, and so the simulator's draws. That showed three stories to hold only by their seeds: `a_lane_that_keeps_reaching_only_some_causes_few_pulls` passed 9 of 16.

In seed 85006637 the first node lost power 0.2 s after its start, when it had voted but not yet renewed its lease. The signer kept it the 4 s that a start may take. A first signature now ends that time.

**Tests.** `a_node_that_dies_just_after_its_first_signature_holds_the_signer_no_longer_than_any`, `a_standby_waits_for_no_new_heights_after_a_first_node_that_resumed_in_a_stall`, `a_standby_takes_over_within_five_seconds_however_little_its_signer_has_signed`, `a_standby_waits_for_no_new_heights_that_the_first_node_has_waited_for_already`,
`a_restarted_guard_spares_a_standby_its_wait_only_from_the_height_that_a_node_has_found_unsigned`. The seeds themselves take another course on today's code.
The model check explores the last rule in its scenario of a signer's start.

**What is left.** If the first node fails between a signer's start and its own first report of that height, the standby waits for two new blocks. At the default block time that is within the limit, and with slow blocks it is not:
`known_limit_a_standby_takes_over_within_five_seconds_just_after_its_signers_start`. Nothing then shows that the guard was not rolled back.

**No safe rule removes that wait.** In one run the signer restarts with its disk, after a vote at height `h − 1`. In another it goes on to sign at `h` and `h + 1` with a liar and one honest peer, and then its volume is put back.
The signer finds the same bytes in both. The standby hears the same too, if the liar and the third peer answer from `h` and show nothing. So it cannot sign below `h + 2`, and slow blocks take any time to get there.
As a trial, a standby was made to trust an intact guard at once. The model check found it signing over a forgotten vote, with no stall.
A standby could begin its wait during the lease. That saves at most 2 s and bounds nothing, so it was not built. Only a counter outside the signer's disk could tell the two runs apart.

**What lost.** To spare the standby every wait once the signer has signed anything. The first node may have resumed in a stall on a restored guard.
