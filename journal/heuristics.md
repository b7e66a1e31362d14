# A story for each heuristic

**Problem.** Twelve of the replica's heuristics could be switched off together with no test failing. A change could break any of them
unseen, and none had to earn its place.

**Method.** A scratch build put each behind a switch. The simulator's stories and the replica's unit tests then ran with one switch off at
a time. Where nothing failed, a story was written for the case that the heuristic exists for. The new ones are in
`crates/lab/tests/sim/heuristics.rs`. Bounds on memory and rates are no heuristics, and were left out.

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

## Relays, flushes and pulls

A second pass put 43 more rules behind switches, and ran the stories of their own area with each one off. The new stories are in `relay_choice.rs`,
`flushes.rs` and `relays.rs`.

| Heuristic | The story's case | With it | Without |
|---|---|---|---|
| Keep a relay for a term | One of 49 validators dies | No new relay | 155 |
| Deal relays anew after a term | Ten validators return | Nine of them relay | None |
| Ask only sound relays | One's votes are 100 ms late | It is no relay | It is |
| Do not crowd a relay | One member of a column is left | 8 nodes ask it | 38 |
| A second stand-in | The first is silent too | No signer is asked | 7 |
| Compare a relay with the median one | It falls silent after one vote | No signer is asked | 6 |
| Shun a relay that holds back | It always leaves one vote out | Signers are asked at two heights | At all six |
| A stand-in brings a lost proposal | The leader's own copy is lost too | The node prepares | It does not |
| A leader bypasses the relays | 14 of 49 lose power | It writes to 48 | To 9 |
| Ask only near relays | 64 validators in four regions | Decided after 161 ms | 179 |
| Send at a third of a column | The same | 161 ms | 172 |
| Gather spare votes for longer | The same | 34 bundles and requests a block | 37 |
| Verify the heaviest votes first | The same | 8.5 ms of checks a block | 8.9 |
| Wait less for few late lanes | One lane of ten is late | The block is 22 ms late | 50 |
| Lend while the last block is open | A busy node's commits are 480 ms late | 4,259 of 9,000 payments miss their block | 7,027 |
| Pool more in early flushes | 64 validators, 2,000 lattice transfers/s | 74 batch messages a block | 93 |
| Take loans back at the cut | A quarter of the lanes lose power | 0 of 990 payments miss their block | 82 |
| No pull while batches keep coming | They come 7 ms apart | No pull | A pull |
| Blame no lane if many were pulled | A node misses six lanes of six | It distrusts none | It does |
| Blame no lane on a new link | A node has just started | It distrusts none | It does |

The story of the 64 validators once bounded the time from due to decided. That has a deviation of 2.6 ms from seed to seed, mostly from the leader's wait, and with far relays its four seeds still met the bound.
It now bounds the two phases of votes, which took 102.7 to 107.3 ms in twelve seeds. The story of validators with no near peer holds the rule on near relays.

The story of the leader that bypasses its relays holds only the mechanism. [Its gain](relay.md#a-power-cut) shows at 150 validators.

The three changes to the lanes, each switched off by itself in `keyturn-lab predict` with 150 validators, gave this p99 in ms. Each figure is one run of 6 s.

| | Calm | Ed25519, 20,000/s | Lattice, 2,500/s |
|---|---|---|---|
| As built | 855 | 1,428; 1,086; 1,212 | 1,440 |
| The leader waits 50 ms for any late lane | 870 | 1,447 | 1,384 |
| Early flushes pool no more than the cut | 850 | 1,196; 1,117; 1,161 | 1,638 |
| Loans wait for the last block | 855 | 1,606 | 1,372 |

Each loses in one column when it is off, and so stays. But seeds differ by more than that, as the three in one cell show. None was run with 500 validators.

### Still without a story

No story of their area fails without these. None was deleted, since that takes runs with 150 and 500 validators that were not made. They are the first to try.

| Area | Rules |
|---|---|
| Relays | Sending at once on a quorum (`hurry`); the farthest peer first; `SILENT_BLOCKS`; the growth of `relay_silence`; a relay's wait counting towards lateness; `would_have_heard` while the relay is kept; a relayed vote sparing a ping |
| Lanes | Halved margins; `LEAST_FIRST_LEAD`; lending to far lanes in early flushes; passing over a lane that is near its allowance; `LIGHT_BLOCK_BYTES` |
| Large committees and blocks | `INQUIRY_TIME`; commits before prepares; `work_allowance`; `for_lanes`, which was not switched off. [Relays](relay.md#what-made-500-validators-late) has the case of most |

With 64 validators in the calm, `hurry` and `LEAST_FIRST_LEAD` showed no gain: the p99 was 827 ms with both, and 818 and 811 without the one or the other.
The unused window and the carrier's bound have unit tests, and [their gain](admission.md#an-overload-that-queues-in-the-lanes) shows only at 150 validators.

## Wrong guess

That the timed scenarios would show each heuristic by themselves. They showed about a third. The others act in one block of hundreds, and on a
short run that is less than what another random order changes: switching one off sometimes looked better. Each needed its
rare case scripted.
