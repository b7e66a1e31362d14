# What a late block must not do

**Problem.** Sixteen one-core validators held 30,000 transfers/s on half a core. 150 on separate machines held 9,000/s, and
settled 12,000/s of 30,000, with a third of the core in use. They sent about twice the bytes that their blocks held.

**Method.** A trace line for each batch and each commit, read a height at a time over all nodes. The first fix was found on
one machine, with 150 validators and every time stretched threefold. The others showed only on the 150 machines. There each
row is one run, with steps of 10 to 45 s at rising rates, in the hybrid era. Senders gave up after two seconds of "busy".

| Build | p99 at 12,000/s, ms | At 20,000/s | Settled of 30,000/s | Sent a block then |
|---|---|---|---|---|
| Before (`eeccb5a`) | Did not hold | | 12,000 | 4.4 to 7.6 MB |
| A lane's batch stays small (`f8a4b0f`) | 1,702 | 2,603 | 19,900 | 6.4 MB |
| A trailing node catches up from what it holds (`21bf161`), and keeps freed memory | 1,176 | 1,879 | 25,400 | 6.4 MB |
| A trailing node says "busy", and files reuse their pages (`07e7e28`) | 1,115 | 1,850 | 26,200 | 4.1 MB |
| Also skip a slow leader (`a1b7fbd`, removed) | 1,269 at 15,000/s | 1,835 | 24,200 | 3.8 MB |

## Three loops

Each turned one late block into a lasting state.

**Offering again.** A transfer with no outcome after two commits was offered again, and stayed in the entry node's own lane so
that no helper could censor it. But one that arrives after a cut needs two commits anyway, so a batch that was one block late
came back whole. At the busiest node that is 110 KB to each of 149 peers, which made the next batch late too. With 16
validators the same batch costs a tenth as much, so no smaller network showed it. A lane now keeps only what its link bears,
and the desk waits three commits. In the stretched model the p99 went from 29.7 to 3.4 s. This was also
[the fault on thin links](thin-links.md).

**Sync.** After a block that came by sync, a node dropped its waiting batches, since it could not tell which that block had used.
Among them were the early batches of the next block. So that one came by sync too: 2.5 MB from a peer, for a node that was
already short of time. A draft now finds any batch that is held, peers serve the last height's block, and sync waits while a node
is within two blocks.

**Resends.** Clients of a trailing node sent elsewhere, and those nodes answered from blocks that had left a cache of four.
Reading and hashing them again took 23% of a node's time. The cache now has sixteen, and a trailing node takes nothing.

## A slow leader

With the core nearly full, a block took 330 to 950 ms, by its leader. In 13 of 19 long ones the leader had sent no early batch,
and so no prepare vote, at the height before. That is true of only a quarter of the nodes, and everyone sees it alike. So such a
leader was skipped in what little idle time there was. It gained nothing: the extra votes cost each core what the faster leader
saved, and a quarter of the next leaders are slow too.

## What stands in the way of 30,000/s

The core is full. A profile of one whole machine at 20,000 to 25,000/s gave the node 65%, and the tunnel that carries its traffic 22%. The
hosts took another 5 to 19% away, and six of the machines stayed a block or more behind. At 30,000/s the node alone needs over half.

The hosts matter as much as any change here. On quieter ones, where a block at 3,000/s cost 62 ms in place of 73, nearly the same code
had a p99 of 1,337 ms at 20,000/s, and settled 33,600/s of 40,000.

## Wrong guesses

- That the retries after "busy" used up the core. HTTP was 2 to 3% of a node. The retries were an effect.
- That the one client was the limit. It used three of its eight cores.
- That BBR paced batches on idle connections. The five that were read were still in its start-up phase, at 70 Mbit/s or more.
- That a faster node was the way. All work on the cost of a transfer gained a tenth; the three loops were a factor of two.
