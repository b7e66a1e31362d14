# A validator never catches up under a load that it carried before

**Found by** a tester of the core. A validator with a link of 50 Mbit/s voted under a load of 30. After a pause of 4 s it fell ever further behind. With 32
validators, two waves of restarts left waits of over 90 s that did not shrink while the load lasted. The run on 150 machines with lattice accounts had failed in the same way.

**Causes.** Each made transfers cross a link more than once.

1. Peers sent every batch to a node that was behind. It dropped them, and fetched the same transfers as bodies. It also had no relays, so each lane wrote to every such node.
2. A pull was repeated to another peer after about 100 ms, however long its answer had to be.
3. A transfer stayed in its lane's queue after its client had been told to go elsewhere, or after another lane had committed it.

**Fix.** `replica/returning.rs` has three stages. A node that is five blocks behind asks for votes only, which release 194854a understands, and pulls nothing. Within a
block of the tip it asks for batches again. For the next 24 blocks sync fetches only the open block, and only if its batches are not at hand, while the node keeps the batches,
drafts and proposals of up to ten later heights. A pull waits for as long as its bytes may take. Admission withdraws from the lane what no client waits for.

**Wrong guesses.**
- *Asking for votes only would be enough.* The node then reached the tip, asked for batches, lacked those of two blocks, and fell back while it fetched them. It swung between one
  and nine blocks behind for 200 s.
- *Keeping early batches would end that.* It helped in three runs of four, by luck. A trace showed why: once sync has a header it fetches the body, whatever the replica
  holds, so every later block still came twice. And a leader's next draft replaced the one that the node needed. Hence the limit on sync, and the drafts by height.
- *The timed simulator would show the waves at the tester's rate.* It does, but its busiest entry node takes a fifth of the load, and its calm network does not hold that rate. Real processes were the measure.

**Result,** one run each on a shared machine. The thin validator was at the tip again 35 s after a restart of 10 s, and stayed there. In the tester's waves, all 76,000 transfers
settled, and the p99 was 1.3 s before them and 1.6 s in the last 20 s. A wave that goes down before the last has caught up still leaves no quorum for a while.

**Not done.** Sync is not held to spare capacity, so blocks come at about half the pace while a wave returns, and are twice as large. That the run on 150 machines had these causes
is an inference: it was not repeated.

**Tests.** `a_validator_whose_link_carries_the_load_leads_again_after_an_outage`, and `what_no_client_waits_for_any_longer_leaves_the_lane`.
