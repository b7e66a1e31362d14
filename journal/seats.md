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

## Deleting the earlier rules

Versions 1 to 4 must stay safe, survive a power cut with no operator, and be able to raise their version. They need not stay as quick, so each rule was held against those three.

| Deleted | What it had spared |
|---|---|
| A node lists imported keys after a read barrier, in its own file or its signer's | One `resume` after a replacement that the quorum needs, and a line in `signing.keys` by hand |
| A home signs from the first height of its new seat, and loses its mark there | A newcomer's wait for two blocks or a stall |
| An operator's word outlasts a rotation | A second `resume` |
| An earlier release's empty record serves a seat that begins later | One `resume`. That rule could fork the chain |

| Kept | Why |
|---|---|
| A resumed node's own weight counts toward clearing its mark | It was first listed as a convenience. But a validator that every quorum needs would keep its mark for good, and need an operator after each power cut |
| A process that knows its votes signs at once | It was deleted, and put back. A standby then missed the five seconds of a takeover in 5 of 1,000 seeds |
| An unused copy resumes at the first block | Seats are vacant at genesis on every version, and homes are copied to their machines |
| `Coverage` beside the node's mark | They describe two files. A standby has only the guard to go by, and 0.3's nodes read it |
| Both the record's fresh keys and `signing.keys` | One list was the first plan. But an empty guard beside an old node's record would then vouch for an old key, which has signed that record's last vote |

## Four needless halts

The first three were found by reading, and the last by a test that had run on version 4 until then.

| Halt | Cause | Change |
|---|---|---|
| A needed validator moves its keys into a signer | The node dropped its record's ids, and the signer had never had them | The node keeps them. Moving them into the signer was the first idea, but its guard lacks the votes under them, and a standby would have signed there |
| A replacement on a new machine keeps one key of a hybrid pair | The handover installed an id only if all keys were new, and the new machine had lacked a key to claim with | One replaced key is enough |
| A needed validator starts and claims over 64 times in one halt | The first of those claims applied, and its id had been dropped | After 32 open offers, each further one waits for a new block. An offer lives for 20 |
| A resumed node commits a block with the claim of the dead process before it | `resume` covered one id | It covers the next too, if the node helped to commit that block and the new owner lets the next height stall. Signing on at once would have put it beside an original that has come back |

`resume` in a script took the node's own last block for the chain's. With half of the disks lost and the only holder of the later blocks down, that replaced those blocks. Always demanding `--at` would have broken scripts in the common case of one lost disk,
where nothing can be lost. So it is demanded only where a quorum may have committed without any of the validators that vote now.

## What is left

- A clone or snapshot of a volume that starts in a stall looks like a power cut.
- A seat is vacant for a block or two after genesis and after the raise, and for as long as its validator is down then. The earlier rules and their limits hold meanwhile. R3 takes a voter's height for its validator's, so a left machine of any validator can mislead a wiped node whose seat is vacant.
- A left machine that lacks the block of the move still confirms reads at its old height.
