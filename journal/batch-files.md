# Batches in files of their own

**Problem.** Release 0.4.1 wrote a block's batches into the signing record, on the thread that signs. Three things followed.

- Every vote queued behind those writes. On 150 machines at 12,000 lattice payments a second, the record was being synced 9% of the time. A round of commit votes, which does no work on payments, took 105 to 165 ms under load, against 62 without.
- To spare the votes, a node stopped writing ahead at the first draft of a height. It also forgot at each height what it had written, so a batch that missed its block was written again.
- The disk got 2.2 to 2.9 bytes for each byte of a body, and 3.7 in an overload.

## The design

The replica hands batches to a thread of their own, and learns when they are synced. Only then does it ask for a proposal or a prepare vote. Commit and skip votes wait for nothing.

| Question | Choice | Why |
|---|---|---|
| What says that a batch counts? | A `Block` in the signing record that names its hash | The files then need no checksums, no order among themselves and no deletion. Stale and torn bytes simply match no hash |
| When may its room be used again? | Six heights after its write. It serves five | The writer then needs no messages about what is free. A height's file is overwritten from its start, so a sync writes no metadata |
| How many writes are under way? | One | A slow disk builds no queue, and what a vote waits for goes next |
| What is written ahead? | 2 MiB or more at a time, up to a block's bytes that nothing has named | Each write costs a flush that the votes' syncs share |
| What about batches that expire? | Their lane owes those bytes, and each of its bytes in a block repays a 32nd. A lane in debt is written only once a draft names it | An overload, or a lane that sends to some nodes only, then wastes about 3% |
| What does a start do? | It reads the named batches, and puts them into the new record that every start writes anyway | So moving a record, and all else that reads one, is unchanged |
| How does 0.4.1 get the directory back? | A clean stop does the same, in the old format. Until then the record has a format version that 0.4.1 refuses | Otherwise it would find a block without its batches, and after a power cut of all nobody would have them |

A leader now also waits for its batches before it proposes, which 0.4.1 did only before its prepare vote. The write starts at the draft and runs beside the execution.
A leader that has an earlier prepared block but lacks its batches pulls them first.

Commit ffb91da8 is the last with the old design, behind `KEYTURN_TUNING="batch_file = false"`.

## Options that were not taken

| Option | Why not |
|---|---|
| A second file like the signing record, with numbered frames and a list of needed ones | It needs a checksum over every byte, and a start reads the whole file |
| The replica frees each batch by name | One batch that a liar names at every height would pin its frame for ever |
| The refusal in `signing.mark`, or in the chain's fence | The mark is not synced, so a power cut could lift the refusal. The fence only rises, and commands that move a record do not read it |
| Bodies that point into the batches | A body leaves out dropped transfers, and sync, pruning and archives all rest on its bytes |

## What it gains by itself

Four validators of one core were offered 24,000 lattice payments a second for 6 s, over twice what they carry, by `keyturn-lab bench capacity --phases hold`.
The machine was very busy, so only the bytes can be trusted closely. They are all that the nodes wrote, over the length of their files of bodies. Each row is one audited run.

| | Bytes to disk for a byte of body | The signing record's thread, in ms a block |
|---|---|---|
| Release 0.4.1 | 2.70 | 126 |
| This build with `batch_file = false` | 2.69 | 130 |
| This build | **2.05** | **11** |

At 7,000 a second, which they hold, it was 2.07, against 2.11 and 2.31 in two runs of 0.4.1.
With dated Ed25519 payments it was 2.2 against 2.4, and in bulks of 16 it was 2.4 for both. So the aim of 2.1 is missed for those. [The rest is snapshots](cheaper-payments.md#the-bytes).
