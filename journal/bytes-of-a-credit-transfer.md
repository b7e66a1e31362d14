# The bytes of a credit transfer

**Problem.** On 150 machines, 10,000 credit transfers a second took 2.2 KB each. Each validator received 190 Mbit/s, late batches held up the votes, and a third of the orders missed a block.

## Where they went

These runs have 40 gateways and one validator on eight cores, at 5,000 transfers a second with blocks of 1 s. So a block has as many as in the national run. The figures are those of four bodies in mid-run.

| Bytes in a body, for one transfer | Before, two runs | After, three runs | By which change |
|---|---|---|---|
| Capsules | 761, 764 | 489 to 518 | The first two below |
| Signatures | 317, 338 | 155 to 191 | The same |
| Ciphertext | 656 | 272 | The dictionary |
| The hold and its end | 307, 356 | 284 to 300 | None. It varies with the ends that four blocks hold |
| **All** | **2,062, 2,136** | **1,251 to 1,291** | |
| Letters for each capsule | 1.5 | 2.2 to 2.4 | |

1. **Dispatches were cut at about 33 letters.** The packer reckoned with the longest capsule and member that the chain allows, nearly twice their size. It now counts real sizes. If a bulk needs several dispatches, it groups the letters by receiver.
2. **Letters left as often as plain payments,** about ten times a block. They now have a queue of their own, with pauses of 0.2 to 0.5 blocks. Ends keep the quick pace, since they have no capsule.
3. **DEFLATE learnt the tags anew in each letter.** It now starts from a dictionary of the four messages' usual elements. The load's message has only such elements, so others gain a smaller share.

The first two were not run apart. Without the second, the first helps only a gateway with over 33 letters in a bulk. Without the first, the second could gain little, since its bulks would be cut up again.
A bank also no longer downloads the envelopes that it has sent, which were half of each read.

## Options

The counts are calculated, for 125 letters a block to 39 equally likely banks.

| Option | Capsules, in bytes a letter | Why not |
|---|---|---|
| Ten bulks a block | 990 | |
| **Two to four, one of them just before the block's close** | 580 to 800 | Chosen. A wrong guess of the close costs half a block at most |
| One | 350 | A wrong guess costs a whole block, and all gateways' bytes come in the last moment |
| A context that lasts for many blocks | Under 30 | A message could be read only with an older block, which may be pruned |

## The waits

One bank's inbox gave these, in ms, as the ranges of the runs' medians. The eight cores were full after each block, and the machine's memory and disk were busy. So the runs differ more than the builds do.

| From | Before | After | The limit, with blocks of 1 s |
|---|---|---|---|
| The pacs.008 to its block's time | 592 to 744 | 627 to 796 | 500 |
| That time to the inbox | 470 to 635 | 476 to 614 | The commit, and one read of envelopes |
| The inbox to the end's block | 449 to 531 | 482 to 549 | The rest of a block |
| That block's time to the status | 470 to 746 | 453 to 558 | The commit |
| All, as the load measured it | 1,960 to 2,792 | 1,924 to 2,627 | |

The gateways took 1.1 to 1.3 ms of processor for a transfer, before and after. No function has 5% of that, and the new check of the schema has under 1%.
An end makes the next block only if the commit, the inbox and the answer take less than a block's time together. With blocks of 500 ms and 150 validators the commit alone takes 290 ms, so many transfers span three blocks.
