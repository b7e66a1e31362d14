# Two seeds missed the limit for a takeover

**Found by** the simulator, in seeds 62019564 and 62025198 of the code of that time.

**How it showed.** The active node lost its signer, and the standby had signed nothing 5 s later.

**Cause.** The judge. In both seeds the validator had voted for the first time two blocks before, so its signer had signed at only two heights: 50 and 51 in one, 80 and 81 in the other. Such a signer cannot rule out that it
was restored from a snapshot, so the standby waits for two new heights as any node does. With the 2 s of the lease and slow blocks, that took over 5 s. The manual gave that wait, but not as a condition of the limit.

**Fix.** The judge lets the signer sign at three heights before it fails the active node. The limit is unchanged, and the manual names its condition. Storms still force takeovers at any moment.

**Test.** `a_standby_whose_signer_has_signed_at_only_two_heights_waits_for_new_ones`.

**Still open.** A second reader held that this narrows the promise and does not mend a wrong test: the manual had no such condition, and on real processes that takeover took 5.0 to 5.3 s.
So it stays a known issue, which `known_limit_a_standby_takes_over_within_five_seconds_however_little_its_signer_has_signed` shows.

**What lost.** To spare the standby that wait. It cannot know whether the first node had waited for new heights, or had resumed in a stall on a restored guard.
