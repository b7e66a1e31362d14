# A node catches up without long signatures

## The problem

Under 3,000 lattice payments a second, a validator of release 0.3 that had been down for 40 s needed 22 to 45 s to vote, on 150 machines of one core. A payment takes 3,496 bytes of a body, and 3,309 of them are its signature.
A node that catches up never verifies those. It only hashes and stores them.

| After 40 s, calculated | With signatures | Without |
|---|---|---|
| 3,000 a second: bytes; time at 1 Gbit/s | 420 MB; 3.4 s | 22 MB; 0.2 s |
| 12,000 a second | 1,680 MB; 13 s, or 20 s as the chain goes on | 90 MB; 0.7 s |

A claim of the seat then takes one block to apply, and the first vote comes in the next. With the links' handshakes, the floor at 12,000 a second is about 2 s.

## The decision

A **lean** body lacks its witnesses if those are most of it. A node asks for lean bodies to bring its state forward, and the backfill fetches them again whole. The store, the status and the promises to peers already knew bodies without signatures.
Release 0.3 cannot read the request, so it is used from protocol version 5 on.

| Option | Why not |
|---|---|
| Leave out Ed25519 signatures too | They are a quarter of a body, and the rest would cross the link twice |
| The server reads each body and drops its witnesses | It would read and hash 21 MB for each block and asker. A ring of notes now gives the witnesses' tree and end, so it reads a twentieth. A start reads its own bodies so too |
| Fetch only the witnesses later | It saves a twentieth, and takes another request and a way to join the parts |

## What it gains

`keyturn-lab bench migration --suite lattice --accounts 4000 --seconds 70 --down-for 40 --round-trip-ms 80 --mtu 60000 --migrate-at 1 --audit-depth seals`, with links of 1 Gbit/s and a clean stop.
Both networks ran at once on one AMD EPYC of 32 cores, and shared its disk. The builds, without link-time optimization, took turns. No run lost a payment. Each cell has three runs.

| | Release 0.3 | Lean bodies |
|---|---|---|
| 7 validators on 10 cores, 3,000 a second: seconds from the start to the last first vote | 10.9, 14.9, 9.5 | 2.1, 2.1, 2.2 |
| Its p99; worst ten seconds, in ms | 813, 894, 809; 905, 986, 857 | 810, 818, 846; 864, 827, 1,829 |
| 4 validators on 22 cores, 12,000 a second: seconds to the first vote | 20.5, 22.8, 21.8, after the load had ended | 4.6, 6.1, 4.8 |
| Its p99; worst ten seconds, in s | 7.7, 4.8, 2.7; 8.2, 5.6, 3.4 | 2.0, 2.1, 3.8; 2.3, 2.9, 6.4 |

The newer build has other changes too, which bear on the waits. Its third run was slow in both networks, for a cause that was not found.
At 12,000 a second it reaches the tip after 3.1 to 3.4 s, and the claim and the first vote take the rest.

Where every link has 5 Mbit/s, half of a [burst](bugs/after-a-burst.md#when-every-link-is-thin) now settles within half a minute in all of 16 seeds.

## What failed

- **Fetching the signatures as fast as new ones come.** A node that has just returned is needed in the next wave. In `predict waves --validators 10 --seconds 60 --accounts lattice`, one run each, the p99 was 1,952 ms with a body every block,
  1,855 with one in four, and 1,519 with none after the first. With 40 validators, a body every block gave 6,720 ms, where the build before had 1,708 in half as many waves.
- **One body in four blocks.** The same run with 40 validators still gave 4,550 ms, under costs that overcharged bytes. The rate also grew with the load: on 150 machines at 12,000 a second, it added 5 to 15 MB/s to every uplink through the next wave.
  One empty block, or 3 s without a block, lifted the limit. A flat 512 KiB a block was [too slow](bugs/audit-did-not-wait-for-its-node.md), so a node now fetches a quarter of a body a block, and at most 1.5 MiB. At that load, 40 s of missed signatures take about nine minutes (calculated). Its effect on the waits is not measured.
- **Fetching them during a backlog.** On links of 5 Mbit/s they took two thirds of the bytes, and most of a burst went unanswered. They now wait for it to end, but only for 45 s: in seed 297, two liars kept a node in a backlog for good.
- **Lean bodies on a node with an archive.** It uploaded the missed epochs without their signatures, and raised an alert until it had mended them. With `discard_last_copy` it did not mend them. Such a node now catches up the slow way, unless no peer has begun to give a body within 2 s. The uploader should wait for the signatures instead.
- **Telling the executor of every start.** That one more input changed the timing of stories in which nothing is fetched. It is told only of a node that is behind.

## What is left

- A start with a million accounts and 160,000 stored payments took 1.3 s of processor time, with a flat profile. The runs above had 4,000 accounts, so add that. `predict` charges 2 s for the accounts alone.
- The claim waits until the node is within four blocks of the tip, and then for its lane's cut.
- A snapshot is put off while a node is busy, on the ground that redoing a block costs a third of executing it. It now costs about half. That spacing was not changed, and matters only above 67 MB of state.
