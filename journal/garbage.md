# A validator that sends garbage

**Problem.** Bounding what a node verifies stopped the halts, but was one faulty validator now harmless? The timed simulator's `spam`
scenario gives one a free core and a 10 Gbit/s link. At each height it sends every peer the longest batch and forward that are read,
a draft that names that batch once or 104 times, and a second batch just short enough to get into a block.

With four validators a lane's longest batch is 8 MB. Little of it was verified, but reading it took half of each core and a fifth of the
link, and honest votes queued behind it.

| p99 in ms, four validators | Calm | Forged transfers | Expired transfers | Forged control messages | Its own idle ones |
|---|---|---|---|---|---|
| Checks bounded | 808 | 7,308 | | 8,395 | 2,852 |
| And forgers throttled | 787-802 | 810-824 | 12,831-16,118 | 855-1,063 | 804-1,229 |
| And a later verdict, and a limit on a lane's waste | 787-796 | 835-1,121 | 2,414-6,164 | | |
| And the ration | 785-796 | 825-844 | 1,045-1,249 | 824-862 | 807-835 |
| And the simulator charging less for what a block drops | 784-792 | 792-830 | 795-813 | 815-828 | 791-804 |
| The same, 50 validators | 816-831 | 859-888 | 813-818 | 838-867 | 824-849 |

These are predictions at 3,000 transfers a second. The first row is one run of 10 s, the last two seeds of 20 s, and the others three.

`keyturn-lab bench spam --pin` does the same to real processes on loopback, and sends as fast as it is read. One run each, on a busy machine:

| p99 in ms, calm and then with garbage | Forged transfers | Expired transfers | Forged control messages | Its own idle ones |
|---|---|---|---|---|
| Forgers throttled | 551; 562 | 573; 642 | 564; 559 | |
| All of the above | 557; 565 | 551; 569 | 561; 569 | 618; 626 |

With 50 processes that shared an overloaded machine, at 1,000 transfers a second, the aim was missed. Forged control messages added nothing
(690; 688), expired transfers 70% and 29% in two runs, and forged ones took the p99 from about 850 ms to 2.8 and 6.7 s. One cause, found by
reading, was that the forger stayed a carrier, and leaders left out what it was lent. A convicted lane is now lent nothing. Two later runs, of a
later build on a calmer machine, gave 598; 875 and 563; 660. That needs separate machines to settle.

## The throttle

A validator whose own batch or forwards prove to be garbage is read at 1 MiB/s for ten minutes. It is not disconnected, since it would
dial again at once. It left two holes. The first flood had to be read before it could be judged. And a flood of expired transfers is
never judged at all, since honest lanes are full of those and of repeats after a halt.

## The ration

A voting node reads 4 MiB/s from each peer, plus twice the last block for each block time. That needs no verdict, so it covers every kind of
garbage, and the first flood too. It had been set aside because a lane's load must be able to treble from block to block, and sync must not be
slowed. Twice the *whole* block allows for the first, and a peer that was asked for something is exempt for 2 s.

A leader also leaves out a lane's batches once they waste 5 ms more than their valid transfers cost. Before, 8 MB of expired transfers fitted
a block's allowance of waste, and so went to every disk.

**Not covered.** A liar that gets itself asked, by claiming to be ahead or by withholding a batch, is read at 64 MiB/s for those 2 s. Valid
transfers that it makes itself are load like any client's.

## Blaming only the guilty

A client could get an honest lane throttled in two ways, and both were reproduced. It changes its keys while 16 transfers wait in the lane.
Or it pays with its new keys, and a node that is a block behind sees forgeries.

| Option | Outcome |
|---|---|
| Verify under the old keys too | An account can have new keys in every block, so a bad signature could cost a thousand checks |
| Drop the throttle, and keep the ration alone | Operators would no longer be told who forges |
| **Excuse accounts that got new keys within the window, and give the verdict a block later** | Chosen |

The excuse had been rejected because a faulty lane can forge for accounts of its own. That gains it nothing: such a forgery costs 52 µs, and a
valid rekey, which any client may send, 107. The window is exact, since no transfer outlives it. A node that has just started has not seen a
window of blocks, so it blames nobody for transfers until it has, and the ration protects it meanwhile.

The same search found three more ways to harm an honest lane:

- A carrier that was a block behind dropped what was a block early, and its lender then shunned it. It now tries once more at the next height.
- A lender blamed its carrier for what a full block, or the ration of openings, had dropped.
- A faulty leader could make up a batch of forgeries for any lane, and that lane's own batches went unverified for four blocks.

## Wrong guesses

- That control messages were dear to verify. Their rise was the first flood, which happened to land on a proposal.
- That the simulator's way of reading a long message all at once was to blame. Reading it in parts did not meet the aim, and was dropped.
- The simulator did charge a dropped transfer as much as a settled one, 5 µs, though execution now only passes over it.
- Small slices for all batches of a lane that had forged gained 1.5% of the p99, and went. A batch with many bad signatures still gets them.
