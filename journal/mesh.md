# The mesh and the node's threads

## The problem

With 150 validators a node reads and writes about 450 messages a block each way, on one core. An earlier trial of the
bare exchange showed that the number of messages binds before bytes or signatures do. Beside that, a node must come back
into the mesh within a second, lose no vote when keys change, and stay bounded whatever a peer sends.

All figures here come from one 32-core machine that other work kept at a load average of 100 to 380. They compare
options with each other, and say little about a quiet machine.

## Choices

**One thread polls the sockets and runs the replica.** A task for each link would put a queue and a wake-up between the
socket and the replica for every message. With `mio` and rustls driven by hand, a message costs one `read`: a short read
shows that the socket is empty. A broadcast is encoded once, and all that is queued for a peer shares one write. At 50
validators the thread made 145 to 161 writes a block for its 49 peers, which is the three messages a peer that the
protocol sends. The version with tasks was not built, so the gain over it is not measured.

**The TLS key names a process, and a signature names the validator.** Each start makes a throwaway raw key. That tells
a second link to one process (keep one) from a twin or a restart (keep both), so a restarted node is heard at once,
while the links of its earlier life time out.

**Of two links to one process, the end with the lower key chooses.** Each end may see them come up in a different order,
so "keep the newest" alone can close both. The chooser says "done" on the loser, the other end moves over and answers
in kind, and each reads until then.

**Patience is counted in ticks, not seconds**, so that a node which was paused does not wake up and drop every link.

**Links know committees before the ledger does.** The first version took the schedule from the replica's tip. A wiped
node then stayed a guest, at a quarter of the sync rate, until its whole snapshot was in. The mesh now takes committees
from the store as soon as they are verified.

**A lock, not a pid file.** The kernel names the holder of a home's lock, so `localnet` cannot signal a stranger. The
first version let go of it when the main thread returned, while other threads still held the store: a quick restart
then failed. It is now held until the process ends.

## Tried and measured

50 validators in the hybrid era, 3,000 transfers/s, 100,000 accounts, one run of 18 s a row. Processor time is for one
validator and one block; blocks came late on the busy machine and so were larger, the first two rows' most.

| | Network thread, ms | Keeper, ms | Blocks | Resident memory, median, MB |
|---|---|---|---|---|
| The C library's allocator | 15.6 | 43.7 | 24 | 71 |
| mimalloc | 13.5 | 31.0 | 26 | 111 |
| **mimalloc without huge pages** | 12.3 | 34.0 | 31 | 77 |
| The same, napping 1 ms between bursts of messages | 12.8 | 31.1 | 32 | 79 |

A profile had put the C library, mostly `malloc`, at about 12% of a node's time. With 3 million accounts mimalloc held
689 MB against 622.

The nap was meant to save wake-ups. It saved none (101 runs of the thread a block, against 93), since a busy core
gathers messages by itself, and on an idle one it could only add delay. It was dropped.

A killed validator of 150 had all its 149 links 0.46, 1.12 and 1.22 s after the command that started it.

## Votes before batches, and the cost of a peer

`examples/mesh_cost.rs` in the node's crate links one mesh to many on loopback. Each figure is the range of three runs with 499 peers and two
with 149, the two builds in turn, at a load average of 140 on 32 cores. Times of processor are the one node's.

| | Before, 149 | After, 149 | Before, 499 | After, 499 |
|---|---|---|---|---|
| A vote just after a batch of 34 KB, on an uplink paced to 1 Gbit/s, until all have answered (the quickest of 40), ms | 50–51 | **7** | 175–180 | **19–21** |
| Idle, ms of processor a second | 10–11 | 8–9 | 27–29 | 20–21 |
| To send a vote of 3.4 KB, µs | 12–14 | 12–15 | 11–17 | 11–15 |
| To receive one, µs | 8–9 | 10 | 7–11 | 7–10 |
| All links up after a start, s | 0.3 | 0.4 | 0.7–0.8 | 0.8–2 |

The first row's gain is from writing votes to every link before any batch gets a turn, and the second's from visiting each link once a tick.
What is left of the second is mostly pings, which an idle link needs and a busy one does not. A message is one `writev` and one `read`, and
costs the same at 200 bytes as at 3,400, so only fewer messages can lower the next two rows. On loopback a write also pays for the
receiver's side of TCP.

A vote can overtake only what the node still holds. With no `uplink_mbit_s`, a batch under 64 KB goes straight to the kernel, and the vote
queues behind it there. A second connection for votes would let a fair queue in the kernel put them first. It was not built: it doubles the
handshakes and sockets, and its gain cannot be measured on loopback.

First dials were spread over up to 2 s, to spare the nodes that stayed up when a wave returns. They are now spread over 0.4 s: by calculation,
44 returning validators cost each of the others about 45 ms in all.

## What the hostile peers found

One validator or twelve guests attacked a network of four in which the other three were all needed, at ten blocks a second.

| Attack | Blocks, time | Peak memory of the target, MB (27 without) |
|---|---|---|
| Small messages, as fast as they are read | 83 in 8.4 s | 27 |
| The longest messages, without pause | 81 in 15.7 s | 170 |
| Requests whose answers are never read | 46 in 4.5 s | 98 |
| 700 connections that say nothing | 48 in 4.8 s | 27 |
| Forwarded forgeries, at first | 14 in 29.3 s | 120 |
| Forwarded forgeries, now | 60 in 6.8 s | 101 |

Limits on bytes had seemed enough. They were not for forgeries: a few megabytes of bad signatures are seconds of work,
and the keeper did it before the next proposal. It now vets a slice at a time, and gives up on a bundle whose slice is
mostly bad.

The longest messages still halve that pace, probably because a 36 MB batch is decoded and hashed on the network thread
before the replica can refuse it.

## The limits of a link

| Limit | A validator, or a node at an address that it dials | A guest |
|---|---|---|
| Links | 6 for each | 64 in all and 16 from one IP address. One that proves keys of any of the last 16 committees has slots of its own. |
| Longest batch | `max_block_bytes` divided by the members, + 96 KiB; at least 4 MiB | 4 MiB |
| Longest certificate or answer to a restarted node | 1,026 votes under every scheme, about 8 MB | 4 MiB |
| Longest sync response | 12 MiB + 88 KiB a member + 128 bytes a block of an epoch + 48 bytes a block of the window for each 4 MiB of `max_block_bytes` | 4 MiB |
| Longest other message | 4 MiB | 4 MiB |
| Rate read, where a message counts 16 KiB extra | 64 MiB/s; 1 MiB/s for ten minutes after a validator has sent forgeries | 4 MiB/s |
| Bytes that a voting node reads unasked | 4 MiB/s, plus twice the last block for each block time | The same |
| Waiting to be sent, in each of three queues | 16 MiB | 8 MiB |
| Sync served | up to `sync_mbit_s` | The same, but a quarter as much as a validator that asks too |

Votes, pings and requests go before transfers that have not left yet, and history goes last. A peer whose queue is full loses its own messages, and fetches what it missed. Half-read messages and unsent sync answers
of all links together may take 64 MiB more than one longest message; past that, the link that holds most is closed, and guests' links first.
A link that is silent for 5 s is closed. One whose votes come through [relays](../docs/architecture.md#from-entry-to-block) may be silent for longer.
An address with no link is dialled again every few seconds. A node accepts 200 connections a second, after a burst of 512.

A node that is still [loading its state](../docs/sync.md#snapshots) dials its peers but accepts no link, and they send it no votes or batches.

HTTP clients and strangers on the mesh together get under half of the limit on open files, so they cannot take the files that the disk needs.
