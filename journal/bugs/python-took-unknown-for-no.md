# Python gave final answers that nothing proved

**Found by** trying against Python what testers had found in the command line.

**What held.** Python already read only an account's own entries, and raised `pruned` where it could not read. So an incoming hold hid no payment from it.

| How it showed | Cause | Fix |
|---|---|---|
| A paid payment failed with `too_old`, `conflict` or `expired`, and was not retryable | The nodes' code went straight to the caller | `Nodes.ask` turns those into `undecided`. `submit` says `expired` only by the statement |
| A retry with another `created` went on trying while other nodes were busy, and would have paid once the first one's hold lapsed | A proved rival counted as one node's refusal, which needs a majority | It ends the call at once, as `reused` |
| `A` was paid after `"A"` | Former spellings were not looked for on a network that began at version 5, and one busy answer left the word to a liar | The log is asked on every network, and a busy node again. A new reference in quotes is refused once it is proved unpaid |
| A signed bulk paid a row again that was paid in quotes | The log was taken to stop every repeat | It stops only those of the same reference |
| An atomic list was `TooOld`, though one member had settled | The first member's error was raised before the members were compared | A mixed list is a `Conflict` |
| After the first fix, a pruned hold's repeat was sent until the timeout | Its `pruned` passed for a node's, which signing again can cure | It has an error class of its own |
| Terms were `conflict` after they had settled | A taken name ended the check | Their holds are read in that case too |
| A repeated hold was a `Conflict` after a change of the block time | Its seconds had become another count of blocks | A hold that differs only in that count is the same hold |
| An ended hold was `held`, and an old balance won | A denial proves no height, and a node that was slow once was never waited for again | The tip is proved first. A late answer clears the mark, and an old state is taken only after waiting for all |

`looking_up.fates` is now the one proof that a payment has had no outcome under version 5. The floor, expired drafts and orders, references in quotes and the
holds of terms all use it. `best_of` is the one rule among several outcomes. A cancellation has no former spellings, or the wider search would have
called one draft withdrawn for another's cancellation.

**Tests.** `test_fates.py` has each case. `test_histories.py` draws histories, and judges every look-up, repeat and withdrawal through a pruning and a lying node.

**Cost.** A lasting account's payment under a text asks all nodes one more question. If only one node answers a question to all and another is busy, the
call waits for up to a quarter of its patience.

**What is left.** A dated retry with another `created` is a second payment once a window has passed, since the chain forgets the first by design.
