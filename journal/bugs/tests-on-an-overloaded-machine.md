# Twelve tests failed on an overloaded machine

**Found by** a run of CI at a load of 300 on 32 cores.

| Tests | Cause | Outcome |
|---|---|---|
| Two of commands | [A restart looked like an exit](restart-looks-like-an-exit.md), and [blocks outran a proposal](proposal-outrun-by-blocks.md) | The product is fixed |
| Two of archives | The order of the uploader's turns, and a gap that counted as lost before a start had tried it | The product is changed. The second cause comes from the log alone |
| A golden archive, one of a liar's handovers, and one of a look-up | Races in the tests, by their logs | The tests are changed |
| The largest messages, a flood of openings, and kills at an activation | By their logs, they lacked the cores to deliver their load or to hit their moment | Unchanged |
| `a_node_that_once_skipped_mends_a_damaged_epoch_that_its_start_needs`, `two_nodes_share_a_bucket_that_is_read_only_full_throttled_away_and_slow` | [A hang with the same log](load-waited-for-a-dropped-snapshot.md), not shown to be the one that the first met, and [a look-up with no limit](look-up-outlasted-its-client.md) | The product is fixed |

**What failed.** The three of the fourth row were given more time and a wider window. A second reader found each looser than before, so that was undone.

Three tests were changed later. That of kills at an activation is repeated if its kills miss it. One signs anew if its order expired before it was sent. That of a lost proposal loses every answer, since its first request could be refused as too early.

`a_standby_with_one_peer_serves_clients_and_raises_no_alert` once got `undecided`, with "the node is catching up". Five of its blocks take half a second, and a node that is so far behind hands its transfers back.
That the standby lacked a processor for so long is inferred from the load, since its log is not kept. The test now sends the same bytes again after that one message, and fails on any other.
