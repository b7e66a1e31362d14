# A barrier for reads

## The problem

A node gave its last state as the present one until a timer told it otherwise. No timer is enough: in the first seconds of a cut, and after a pause, it gave old balances and 404 for
payments that had receipts. A client that believes such a 404 pays again.

## The design

After a read arrives, the node sends a random nonce to each validator that it links to. A process that votes answers with a height above which it has signed no commit: its open height if it
has signed one there, and else the one before. Let `h` be the asker's last block. The read passes once a quorum of the committee of `h + 1` has named heights of at most `h`.
Had block `h + 1` been committed before the question, its signers would share an honest member with that quorum, and that member would have named more.
The test is repeated as `h` rises, so a liar's high number only takes the liar out of the quorum. The links are authenticated, so nothing is signed.

- One inquiry runs at a time, and serves all reads that came before it began. Inquiries begin at least 8 ms apart, and 1 ms for each peer.
- A 404 is checked after the search, which is repeated if the barrier passes at a later block. So a look-up that finds its transfer pays nothing.
- A refusal of a transfer is checked in the same way, and the transfer is then judged again.
- A follower cannot reach a quorum. It asks its peers, each runs its own barrier, and it needs a third of the weight or half of its peers.
  A majority would let one dead peer of two stop its reads. The price is that one lying peer of two can keep it a moment behind.
- A process that its standby has replaced may still answer as a voter, though [not beyond its lease](bugs/replaced-node-confirmed-reads.md). It then counts as faulty, like any twin, and two quorums share more than a third of the weight.
- Questions and answers overtake batches on a link, as votes do. As ordinary signals they would have made later votes wait behind those batches.

## Earlier releases

They close a link on a signal that they do not know, so they get a ping. Its pong shows that all they had sent before has arrived, and the first block that neither side has then stands in for an answer.
Such a read waits for the next block, and these peers count only toward a quorum, also for a follower. To count them for nothing would have left the first third of a rolling upgrade without reads.

## What lost

| Option | Why not |
|---|---|
| An age on the replica's status | After a pause, old blocks from the sockets make a fresh status of an old state |
| The block's own time | A wrong clock would stop all reads |
| The signed inquiries of a restart | A signature from every peer for each read, and they are limited to a few a second |
| Committed heights alone, which all releases tell | Every read would have to wait for the next block |

## Cost

A read of the present takes a round trip to a quorum, or two if it meets a running inquiry, and waits for a block that is in its last phase. A follower adds its own round trip.
One client's reads in sequence are limited by the gap between inquiries, to 125 a second with four validators and 7 with 150. Reads in parallel share inquiries.
A node sends at most 1,000 questions a second. A validator that reaches no quorum directly gives no current state. With four validators on one busy machine, a debug build answered `/v1/supply` in 2.5 ms at the median, and a follower in 3.1 ms (150 reads each).
Nothing was measured on a large network or over long links, and the simulator does not run the barrier.
