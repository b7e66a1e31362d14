# A process that may have forgotten a vote

**Problem.** A node with a lost record resumed a stalled chain by itself, and counted as faulty. The brief does not count it so, and testers forked
the chain in six ways with no operator's decision. Each had one of two causes: a node resumed though it knew of its loss, or it did not know.

**The rule.** Such a process signs only from a height that it cannot have reached, or at its operator's word. So one mark, *lost*, has to mean exactly
"may lack votes", and be set whenever that is so.

| Question | Option | Result |
|---|---|---|
| A standby lacks the certificates of its guard's votes, and so was marked too | A second stored mark | Not needed. Preparing a committed block again is safe for any node, and a guard that vouches may always sign at its lower height |
| Who says that a guard is empty and sound? | The `signer` field of its votes, as before | An empty guard has no votes. The link now negotiates a second protocol, whose reply carries the guard's coverage |
| Keys are imported into a new signer | Hold its node back until three heights are signed | A lone validator, or a network that moves all keys at once, would need `resume` |
| | **The node's own record decides**, unless another signer has served it | Taken. The record names its last signer, since a standby may have signed through that one |
| Homes are made in one place and copied to their machines | Count the copies as lost | Every such network's first start would need all operators |
| | Skip the check for a record with no vote | A backup of the first day would pass at any height |
| | **Trust an unused copy at height 1 only** | Taken. A quorum that is restored to before its first vote still passes, and the guarantees say so |

**Cost.** A node that is held back counts as down. With one of four validators dead and one wiped, the chain used to go on after about two seconds, and
now waits for the dead one or for `resume`. So does a lone validator whose home is copied to another disk, and a node that kept its record but lost
the only copy of its last block. The brief promises both progress and one chain there, and no rule gives both: the wiped node sees the same answers
whether the chain has stalled, or has gone on with its old self, a liar and the node that seems dead.

## Halts that have no fix

In each, two runs look alike to the node that would have to act, and acting forks one of them. Each argument was checked against the rules as they are now.

| Halt | The two runs |
|---|---|
| A node signed commit and lost the only prepare certificate, and the leader proposed two blocks or the block is gone | W signed commit, A and B skip, and L is silent. Either L lied and nothing committed, or A lies now, L is slow, and W, A and L have committed. If W skips, the second run gets a skip certificate for a round that committed. Storing certificates in the guard would spare takeovers alone, at up to 350 KB a block, and lost disks not at all |
| A second stall soon after a resume | It is now the general case above. One node's mark no longer holds others back, and a resumed node's own mark lasts about three blocks: it cannot know sooner that it is past its forgotten votes |
| A standby takes over, and no peer holds the blocks that its signer voted on | The failed node may or may not have given receipts for them, and the standby cannot make them again from their hashes. Copying each block to the standby first would make the failure of either machine a halt |
| A third of the weight loses its new keys after a lock-in, or liars reported them ready | Lost keys look like a partition whose other side commits under the new suite. Falling back to the old one would fork that run, and is the downgrade that the brief forbids. Only a `min_ready` of 1 tolerates a full third of liars, and that gives every validator a veto |

**Expected to fail:** `known_limit_a_quorum_with_one_lost_record_goes_on_by_itself`, `known_limit_a_restart_just_after_a_resume_needs_no_second_one`, `known_limit_a_standby_that_lacks_the_blocks_of_a_lone_validator_takes_over`.

### A second reader's verdict

| Case | Verdict |
|---|---|
| The lost certificate, with the block gone | Holds. The block may have committed, so no other may, and nobody can execute it |
| The lost certificate, after two proposals | **Too strong: a fix exists, and [is built](bugs/two-proposals-and-a-takeover-halt.md).** W must not skip, but that is not the only way on. If a quorum has each signed skip or commit on X in a round, no other block can commit there, so the next round could propose X. That changes which proposals are justified, and helps only once a quorum runs it. |
| A second stall soon after a resume | **A choice, not an impossibility.** The mark must stay, but the record could keep the operator's word, and the next process would risk only what the first did. A restart is now the one way to take back a mistaken `resume`, though, and that is worth a second command |
| The standby without blocks | Holds |
| Lost keys after a lock-in | Holds, by the brief. The partition rules out only a fallback by timeout: a quorum could call the switch off under the old keys, with no fork. But so could whoever breaks the old scheme later, and the brief allows a height only its scheduled schemes |
| [A rollback with no trace](bugs/restored-backups-fork.md) | Holds for a snapshot or a directory that is moved back, unless a counter is kept outside the disk. A backup that is written in place does leave a trace, which was judged too unreliable to use |
| [Two copies that do not hear each other](bugs/two-copies-both-sign.md) | Holds. Only something that both must ask before each vote can part them, which is a signer |

## What a tester of these fixes found

| Find | Cause | Outcome |
|---|---|---|
| A fork: a signer was restored from a backup taken just after `key import` | A copy of an empty guard still left the decision to the node's record, which lacked a standby's votes | Fixed. Such a copy is trusted at height 1 only: `a_backup_of_a_guard_that_had_not_signed_yet_does_not_leave_it_to_the_nodes_record` |
| A fork: a copy of a new home cleared its mark at the handover that seated its keys | That shortcut was meant for wiped newcomers, but the original signs from that very height | Fixed. A record that was lost at the start waits for rule R7: `at_the_handover_that_seats_its_keys_a_home_votes_and_its_copy_keeps_its_mark` |
| A halt: a newcomer's home that was copied to its machine is held back, if the first block after its activation needs it. So is a copied founder that starts late | It finds just what the copy in the fork above finds | No rule parts the two, so the halt stays. The status shows the mark before the activation, and `resume` is safe for keys that have never voted |
| A fork: a wiped home went back to a signer that its validator had left for key files | That signer finds what it would after a power cut | No fix in the rules. The manual and the node's log say to reset its guard on leaving |
| A halt: with imported keys, a standby that started first was held back and kept the signer | Its record is lost, and the new guard does not vouch | It is a case of a stuck node that must give way, which the lease decides |

The simulator's new check that no intact node is held back also fired, for newcomers. That was the simulator's own mistake: it gave them an empty disk, where `join` writes a record.
That check spares a machine whose disk was damaged, until it has voted beyond all that it forgot.

Seed 342 then ended in a halt that needs liars who had signed commit, which the judge lets end a run. It missed this one, since it wanted every honest
process to have stood for 40 s, and a node and its standby now take turns in a halt. It still asks that of all, and counts a process that restarts itself and its heir as one.
