# The consensus core and its model check

**Problem.** The voting rules lay in seven files among the tuning, and any of that code could reach the signer. A
forbidden vote was refused by a silent `None`. The only exhaustive check had been of a model written before the
product. So each change for speed put safety at risk.

**Choice.** One crate with `step(Input) -> Vec<Action>`, which alone holds the keys. Its state is close to what is on
disk: its own votes, the certificates, the round, and the answers since its start.

| Option | Result |
|---|---|
| The core counts votes itself | Not taken. Its state would hold which votes came in which order, and no search would finish. `VoteSet` turns votes into certificates beside it, and only `Schedule` can make one, so safety does not rest on that count |
| The core checks who leads | Not taken. Safety does not need it, and without it the model's adversary leads every round |
| The core remembers "valid" and "give up" | Built first. Two rounds then had over 3 million states, and did not finish. Acting on both at once and forgetting them gave 1.3 million |

## The search

Three real cores, and an adversary as the fourth validator, the leader, the network and the timers. A plain
breadth-first search over numbers of local states was enough, so there is no checker library. What made it fit:

- A state holds no messages. Anything that was ever signed may arrive at any time.
- Each core takes itself for validator 0. The three then share their local states, and each step of the real code runs once.
- Three rounds with dead ends did not finish: over 20 million states, even with one block. For safety alone, a coarser
  search combines only the sets of votes that each core can reach. With two rounds it has 12,556 states in place of 1.3 million.
- A dead end is looked for by running a fair schedule from each state. Reachability within the graph would not do,
  since a bound on rounds makes every path end.

**Limits.** Answers are delivered when they are made. The members never change. A twin is not modelled. The
simulator covers those.

**What it showed.** No violation in the core. It catches every planted bug of the core, but one only by a direct
check of the rule: with four validators, skipping just the current round leaves no dead end, since some honest
validator always holds the earlier round's certificate. It also showed that rule 7, preparing again, is needed:
without it there is a dead end within 3,795 states.

**Wrong guess.** That the first dead end which it reported was the product's. The fair schedule let two nodes run
ahead for ever, and never served the third.

## Restarts, mended

| Fault | Options | Choice |
|---|---|---|
| Other signature bytes on a node's own vote meant a twin. With Ed25519 broken, anyone could sign that half anew and stop every validator | Compare only the unbroken half; compare statements | Statements: a node cannot know which half is broken. A twin that signs only the same statements does no harm |
| A copy of a running validator began to sign two heights later | Always wait some heights and ask again; wait only if a recent vote was shown | The second. A node that was down for more than two blocks is shown no vote, and loses no time |
| The copy began anyway in one seed: the first had missed a height, as live validators do now and then | Wait for more silent heights; let the first answer the copy itself | Both. Three silent heights cost an instant restart one second. The answer also works in a stall, but needs a link between the two |
| The copy, once it has heard the first | Take over when that falls silent; stop for good | Stop. A pause of one second would otherwise leave two signers |
| A node that kept its record but lost its chain could not sign at its last block's height | Prove from the record that it holds both heights; mark the record as lost | The mark. Records of release 0.1 hold one height, and look just like that of a node which had not voted at the other |
| A validator with a third of the weight never lost its mark, as the others are no quorum | Clear it two heights after resuming; count itself among the voters that answer | The second. Restored peers can answer from an old height, and the first would clear the mark while the node still syncs past its old votes |

## The model's scenarios

| Scenario | The adversary may | Size |
|---|---|---|
| A liar and crashes | Sign anything as the fourth, and crash the others at will, also in the middle of a write | Two blocks. Three rounds for safety, and two with the check for dead ends |
| A liar and lost disks | Also lie in answers, show replayed, re-signed and far-off votes, and empty or roll back a disk, or leave it only the votes of a signer's guard | Four heights with one lost disk, and three with two |
| A lost disk in a stall | Keep the fourth down, take one validator's chain or record, and choose which of its votes are shown | Two heights of one round, and one of two |
| A lost disk as the fourth dies | The same, but the fourth votes for a while first | One height of one round |
| A standby | Beside a liar, leave one validator only its guard's votes or its record, at any height, and resume it in a stall. Wipe a second | Three heights |
| An old committee's keys | Beside a liar, take one disk around a handover. Once that node knows the new committee, stall it and answer it as any member of the old one | Three heights |
| A pause | Beside a liar or in a stall, later tell the validator that lost its disk, once, that it was left behind | Three heights beside a liar, and one in a stall |

| It checks that | |
|---|---|
| There is no fork | No two blocks of a height have commit certificates |
| Nobody equivocates | Nor signs at a height whose votes it has forgotten, unless it has resumed in a stall |
| Nobody stops for a twin | There is none |
| An old committee misleads nobody | On its word, no node adopts a vote, counts as caught up, clears its mark or votes at another height than the handover |
| There is no dead end | From every state, a fair schedule gets all three voting past the next block, with no mark of a lost record. The fourth is silent for that, unless there is both a liar and a lost disk. States with two lost disks are left out, since they may need an operator |

It runs all [rules for restarts](../docs/specification/seats.md#restarts). It does not model changes of members, twins, or answers that
are long on their way. So it shows that R4 and R10 do no harm, but not that they stop a copy. Only the simulator checks that.
