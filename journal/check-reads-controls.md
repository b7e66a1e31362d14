# The fault check reads the blocks' control messages

## The problem

Version 5 decides handovers and seats by notices in blocks, and the check read none. So rule 15 could not tell a rightful postponement from a wrong one.
It excused any that had a fault in its epoch, and the driver puts a fault at every cut-off.

## Options

| Option | Why, or why not |
|---|---|
| Believe the `candidate` of `/v1/schedule` | The node would be its own judge. A candidate also lives for only four blocks here, so the polls miss its last answers |
| Record whole bodies | Under background load nearly all of their bytes are transfers that the judge has no use for |
| **Record each body's contents and control messages** | The header proves both, and so also that no message is left out |

The judge then replays reports, answers and claims by code of its own. The decoder moved from the client's tests into its package, so that there is one.

That a sound quorum switches on time is a timed rule. The run's epochs of 10 blocks leave 4 for the answers, where real ones leave 21, and the promise of inclusion is 12.

## Two runs that failed now and then

**The run across the raise got stuck once in 16 tries.** I first suspected a slow poll and ports, and then starved six runs on three cores. All six passed.
The cause was in the recorder. `/v1/schedule` names the next block's version, and the recorder then opened a dated account at once. The client's proved state was still of version 4, so it refused.
The task died unseen, and the run waited in vain for its payments. The recorder now waits for a block, and a task that dies fails the run with its cause.

**The long run waited over 60 s for an archive,** in two runs beside a build. A wiped node checked each epoch again, in turn, at a low priority.
That took about 0.7 s an epoch, against 0.03 s in a run after the build. The documents promise no speed for it, so the limit on the whole wait became a timed rule. Any run still allows 60 s for one epoch.
The node now also [reads small epochs side by side](archive-reconciler.md).

## Wrong guesses

- I held a status's `seat` to its `height`. In four of five runs one or two statuses had the seat from before, since the field comes from the thread that votes. The rule now asks for a true occupant, and for the newest at the end.
- I expected the faults at activations to postpone some changes. On loopback all 30 candidates of three runs took over, since a stall stops the heights too.
