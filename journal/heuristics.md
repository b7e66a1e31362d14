# A story for each heuristic

**Problem.** Twelve of the replica's heuristics could be switched off together with no test failing. A change could break any of them
unseen, and none had to earn its place.

**Method.** A scratch build put each behind a switch. The simulator's stories and the replica's unit tests then ran with one switch off at
a time. Where nothing failed, a story was written for the case that the heuristic exists for. The new ones are in
`crates/lab/tests/sim/heuristics.rs`. Bounds on memory and rates are no heuristics, and were left out, as were the relay's rules, which came
with their own stories.

| Heuristic | The story's case | With it | Without |
|---|---|---|---|
| Skip a leader that missed the last height | It loses power | No timeout | Timeouts; with waves, a p99 of 1,265 ms against 808 |
| Skip once a third has | One node still trusts a dead leader | No timeout | A timeout |
| Await the commit before skipping the next round | That round's leader is dead | No skip vote | Skip votes |
| Keep some backoff for the next height | Proposals take up to 1.5 s, for 100 blocks | 225 timeouts | 717 |
| Wait for a busy lane | Its batch is up to 50 ms late | 0 of 320 payments miss their block | 184 |
| Grace before a pull | A batch is up to 80 ms late | 6 pulls in 100 blocks | 113 |
| Distrust a lane that is often pulled | It reaches two peers of six | 9 pulled batches | 52 |
| After a timeout, name only what most hold | One batch reached that leader alone | No pull | 3 |
| Lend no more to a carrier that lost a loan | It drops every forward | 272 late payments, then none | Over 300 in every six blocks |
| Hold sync back for a node that is near | Its commit votes are up to 500 ms late | No request in 120 blocks | 7 |
| Ask for the certificates behind a proposal | A node missed the skips | 611 ms between commits | 689 |
| No repair while votes trickle in | Commit votes take up to 3 s | 61 requests and repeats | 492 |
| Find peers slow; skip those that limp | 3 of 10 on thin links | p99 817 ms | 955; 949 |
| Verify batches as they come; flush early | 12,000 transfers a second | p99 905 ms | 4,959; 1,933 |
| Execute the draft | The same | Prepare 47 ms after the proposal | 106 |
| Verify votes in groups; set spare ones aside | 40 validators | 6.0 ms of checks a block | 7.0; 7.9 |
| Verify small batches in groups | The same | 7.6 ms in the executor | 10.9 |

These had tests that failed without them already: skipping a leader that is gone, or that fell silent with many; the shorter timeout of a
contested round; the longer one of a large block; taking loans back; fetching a certificate that dying voters left; pooling lanes; a
newcomer's due time; and following late leaders.

Four more showed in no scenario, and got their stories only once their case was scripted to the millisecond:

| Heuristic | The story's case | With it | Without |
|---|---|---|---|
| Take the due time from an unverified proposal | A node has just caught up, and is paid at once | 0 of 3 payments miss their block | 3 of 3 |
| Wait a quarter of a round for a leader's last vote | Rounds take 350 ms, and that vote is 60 ms late | It keeps its turn | It is skipped |
| Allow a draft half as long again as usual | It takes 250 ms in place of 200, as four lanes fall silent | It keeps its turn | It is skipped |
| Say "busy" while trailing large blocks | Its commit votes are up to 1.5 s late | It trails after large blocks only | It never does |

The last story holds only the mechanism. Its gain was measured on 150 machines ([late blocks](late-blocks.md)), which is too dear for a test.

## Wrong guess

That the timed scenarios would show each heuristic by themselves. They showed about a third. The others act in one block of hundreds, and on a
short run that is less than what another random order changes: switching one off sometimes looked better. Each needed its
rare case scripted.
