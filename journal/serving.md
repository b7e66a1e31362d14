# A node that keeps up with its clients

## The problem

In release 0.3 a statement decoded every block that it touched. All slow reads shared one queue, also those that a payment needs. A follower of an account asked once a block.
One thread served at most 2,048 connections, and nothing limited the API's bytes. `keyturn-lab bench serving` measures most of this, and [the record of 0.4](figures-of-0.4.md#serving-clients) has its figures.

## The design

**Guides.** Each body over 16 KiB gets a guide, written by the upkeep. It maps an account to groups of 16 transfers or postings, and holds the tree of postings above those groups, so even a page's anchor needs no whole body.
That is about 16 bytes a payment (calculated). Parts of a body have no checksum, so the node checks each page by the running hash, and reads whole bodies if that fails. An entry beside 3,000 payments a second went from 303–356 µs to 37–38.

We weighed three other ways, and built none. A copy of the entries sorted by account would more than double the disk. The archive's excerpts run from an account's first transfer in a block to its last, which for a busy account is all of it.
A guide that its first reader makes would leave that reader as slow as before.

**Pushed pages.** One pass over a block makes a page for each followed account that it touched. A follower holds only the newest, and reads on from the disk if that does not follow its hash.
A long poll would have been simpler, but costs a request for each page. A sign of life every 2 s lets a client leave a dead node in 3 s, where polling took about 1 s. A proof every 8 s keeps the promise that one node is believed for only 10 s.

**Queues.** A slow read is due after 2 ms for each entry that it may take, and the earliest goes first. Turns by connection alone fail against readers that connect anew for each request. Resends have a thread of their own.
Requests start in four classes, and answers share `api_mbit_s` in three queues. Receipts never wait, since a block's come in one burst: 10,000 would take about 160 ms at that rate.

## The limits

| | Calculated | Measured |
|---|---|---|
| An entry of a statement | Five reads of cached files and 16 decoded transfers: about 10 µs | 37 µs, with its share of the request |
| 10,000 followers, of whom about 130 are touched a block | 6,500 writes a second at 15 µs: 0.1 cores | 0.27 cores |
| A payment on its own connection | A read, two writes, two checks and execution: about 50 µs, so 80,000/s on four cores | About 140 µs, of which HTTP is half |
| Certificates of 150 hybrid validators | 145 a second at 400 Mbit/s | Not run |

The last row binds first. The benchmark's clients check each certificate once for all. **Ten thousand separate programs that each fetch their own cannot be served by one node:** quiet followers alone would take 3.4 Gbit/s.
They need a gateway, or a cache in front of the evidence route.

## What failed, and wrong guesses

- At 20,000 payments a second into one node, 8 to 12% got no receipt, though no connection was cut and the node used 2.5 of its four cores. The benchmark does not resend, and did not record the answers.
  The likely cause is "busy". Admission lets a node hold half of a block's lasting entries, and its window showed as 10,000 in a smaller run. That rate needs about 11,500.
- A cap near 4,400 requests a second looked like a fault of the new queues. A test network has one worker, and that thread spent two thirds of its time waiting for a core of a busy machine.
- We expected readers of statements to delay this benchmark's payments on 0.3. They do not, since its payers read no statement. The command line of 0.3 does.

## Left open

- All changes were measured in one build. Only the row for an entry shows one change alone, and `api_mbit_s` has only a unit test.
- What guides cost a saturated node was not measured. At 3,000/s its processor time did not change.
- The search for an account's heights reads each run of the index in the range, and more traffic makes more runs. Statements from an archive, receipts by id and `/sent` still decode others' transfers.
- Only 14,000 connections were tried, since the machine allowed 20,000 open files. Each takes 35 to 45 KB over HTTP/2.
