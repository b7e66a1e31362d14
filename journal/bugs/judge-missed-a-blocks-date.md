# The judge skipped the date of a block that it read from a disk

**Found by** a sweep of new seeds. In seed 85012574 on 3c1d9af3, the payments of block 2 were dated 98 s ahead.

**Cause.** Wrong clocks and liars had all of the weight, so no date was promised, and block 1 took a clock that was hours fast. The judge learned of that block from a disk, and checked dates only of blocks that a node announced.
So it never noted that clock. It would have missed a wrong date in such a block too.

**Fix.** It checks the date of every block, however it learns of it. No node changed.

**Test.** `the_judge_sees_the_clock_of_a_block_that_it_reads_from_a_disk`, which runs that seed.
