# Two simulated stalls, and a judge that was too strict

Seven of 58,500 new seeds failed. A seed replays only on the commit that is named with it.

## Open, with no test

- **Seed 7065487 on 289d7e57.** Seven of ten validators stood at height 76 for 30 s, in rounds 9 and 10. The quorum needed all seven, and one took 0.6 s to sync its record. The other three were up to seven blocks behind, and did not catch up.
- **Seed 7016110 on 762926fd.** A node made an ML-DSA key, lost its signer, and exited when its standby took over. After its restart it said for 360 blocks that it lacked that key. The standby voted. This may be the simulator's fault.

## The judge

The other five said that a validator signed though it had forgotten statements. So did seed 308 under other timing, which was traced: a snapshot of a volume had been put back in a stall, which the guarantees count as a fault.
The judge excused that only if the record had no mark of a loss, since a mark holds a node back from a vacant seat. But rule S2 lets an earlier id sign whatever the mark, or a power cut would need an operator.

The judge now excuses that case, and still counts the validator toward the fault bound. With that change alone, seeds 7028094, 7029739 and 7031738 pass on 762926fd.
Seeds 7041891 and 7047777 on 289d7e57 also follow a restored snapshot, and were not run again.
