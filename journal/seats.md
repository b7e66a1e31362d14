# The chain names the process that holds a seat

## The problem

Up to version 4, a disk judged for itself whether its keys had signed elsewhere. Twelve rules grew around that, one for each bug, and three kinds of failure stayed:

- **A fork.** Two of four validators moved to new machines. In a halt their old machines were started. Their records were intact, so they resumed, and a block with a receipt was replaced. Nothing on an old machine's disk can show that it was left.
- **Halts.** The rules that guess where a key has been held back nodes whose records were whole: one whose key file was put back at an activation, and one that its operator had resumed four blocks before.
- **A late standby.** Just after a signer's start, a standby had to find the height of R3 first, which a handover puts off. Seed 1560317160 of the simulator at c39229f so misses the five seconds of a takeover.

Each rule against the fork made such halts more likely, so no further rule could mend both.

## The decision

The state names one random id for each validator, and a process signs only at the heights of its own ids. [The specification](../docs/specification/seats.md) has the rules.
Keys play no part in them, which ends the halts. The old machine reads the new one's id in the chain, which ends the fork. A standby has its signer's id, and signs at once.

`restart/seat.rs` is the whole rule, as one function from a stage and an event to a stage. The earlier rules are in `restart/vacancy`, and run only until a seat has its first id.

| Option | Why not |
|---|---|
| Name the process in each vote | Certificates and every light client would change, and two processes could still sign before either is noticed |
| A counter of starts in place of a list of ids | An old clone that is restarted often enough passes the counter on the chain, and takes that id for its own |
| Drop earlier ids once the current one holds the seat | A handover can install the id of an acceptance that an earlier start sent. The list keeps 64 ids, and always that of the last vote. That alone was too little: on real nodes, a power cut between a claim and its first vote, and then 70 short starts, held an intact disk back. So ids that no notice has offered now go first, and the one that the last claim saw on the chain stays. A first version also synced the offer of a record's first id. That one sync at genesis made three stories of thin links miss their limits, one with 3 payments a second of 40, so those limits do not hold for every timing |
| Make the seat vacant when keys are replaced and the member is silent | A plain rotation of an Ed25519 key replaces all keys, so the earlier rules and their fork would come back. The seat keeps its id, and the new process claims |
| Install every acceptance's id | A forgotten copy could take the seat from a running validator without waiting for its silence |
| Let a claim move the id of a standing acceptance | A thief of the old keys could claim in the last block, and so keep the owner of the new keys out |
| Let `resume` cover every id until the process's own claim applies | A left machine that is resumed below the move would sign on into the new machine's heights. It covers one id |
| Count an overdue claim from the height of R3 | That takes answers from a quorum of others, which the same liars can withhold |

## The model check

The existing model shows that the chain is safe if no honest validator contradicts itself. The new one shows that premise for one validator: real cores and the guard's verdict on two machines,
beside a chain and peers that the adversary plays. A move takes four heights, and one validator alone already has over 15 million states with a copy and a restart in them. So no scenario has several validators with seats. The simulator covers that.

Run without seats, the same search finds a validator that prepares two blocks. With seats it found no such state, and these dead ends:

| What it found | What changed |
|---|---|
| A wiped node's claim applies, and it restarts one block behind. A peer shows a vote of the process from before the wipe. The node dropped its earlier ids, the good one too, and a power cut then needed an operator | The rule. A vote under a stranger's id says nothing against one's own record (S3) |
| A process accepts a handover to new keys, and is wiped. Its successor is resumed and claims. The handover then installs the dead process's id, and holds it back again | A process accepts again if the chain's acceptance has another id. If that misses the last block and the quorum needs it, it takes a second `resume` |
| A clone's claim applies. It restarts one block behind, hears the original vote, and drops its ids | Nothing. Its record does lack the original's votes, and no promise covers clones |

The first guess at the search's size was wrong. With a vote at any set of heights and any number of `resume`s, most scenarios had not ended after 40 s. Now `resume` counts as a fault, and the adversary picks the few heights at which the validator votes.

## A test that stopped testing

Nodes now refuse an answer that is signed whole, as releases before 0.3 signed it. Four stories forged their answers that way, so they went on passing without reaching the rules that they test. Two planted bugs that went uncaught showed it.

## What is left

- A clone or snapshot of a volume that starts in a stall looks like a power cut.
- A seat is vacant for a block or two after genesis and after the raise, and for as long as its validator is down then. The earlier rules and their limits hold meanwhile. R3 takes a voter's height for its validator's, so a left machine of any validator can mislead a wiped node whose seat is vacant.
- A left machine that lacks the block of the move still confirms reads at its old height.
- The earlier rules that only spare a `resume` or a wait are still there: the second half of R7, the height that a signer passes on in R9, and the empty records of R12. They can go once new networks start at version 5.
