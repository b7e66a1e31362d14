# Archive objects never change, and one reconciler mends

## The problem

Up to 0.3, an object was named by its epoch's number. That name did not say whose history the object was, and a repair had to write over it. So every writer had to judge whether what it found was damage,
another node's half-finished upload, or the only copy of another certified history. That judgement took 155 lines of its own and grew with each report, as [the list of bugs](bugs/README.md) shows. Six known issues were left,
and a new test added a seventh: a node took objects in cold storage for rot, and wrote over 8 of 8. The uploader was one thread that mixed its choices with its I/O, so only real processes could test it, and one hanging request stopped all of it.

## The layout

| Choice | Why | Weighed and dropped |
|---|---|---|
| A folder is named by the epoch's last block | Two histories never meet, so no writer judges another's objects | Naming it by the block before the epoch would let exports of an open epoch share a folder, but the two halves of a fork would share the epoch in which they part |
| A part is named by its keys and a digest | Writers that hold the same write the same, and writers with different pieces cannot collide | Numbered parts need every earlier body to find a cut, so an epoch with a hole could not be stored |
| A repair adds a part with only the lost frames | It works on a store that refuses to overwrite, and costs one body and not 3 GB for a file of 0.2 | Writing the whole part again under a new generation |
| The manifest is the headers and seal, and its name has the parent's hash | One listing gives the tree of histories, and an audit of seals still takes one read an epoch | A separate list of parts would change with each repair |
| A manifest's name has no digest | A node finds it with one request. Listing five years' manifests takes about 90 | With a digest, each of 150 nodes would add its own seal |
| The old layout is just more parts of a series | Nothing is copied, and a repair of an old epoch is an ordinary one | A migration would copy 140 TB, and would break the 0.3 nodes that share the archive |
| Each node leaves its own mark | There is no race for one id, so the wait of two epochs and an hour went | |
| A segment of the log of references holds the tree before it | It proves itself against a snapshot, and names the segment before it | A list of segments in each snapshot grows for ever. The price is that a restore reads the log twice |

"Never change" has one exception. A damaged object is written again with what its name stands for, and for a manifest that may have another quorum's votes.

An audit of two histories fails until a checkpoint chooses. Taking the longer one would pass in silence over the fact that an auditor most needs to hear. `export` still refuses a second history, since it takes no checkpoint.

## The reconciler

`crates/history` holds what the node knows and chooses the jobs. Uploading, learning the past, scrubbing, mending and reading back before a prune are one piece of work on an epoch, with the disk and `mend_from` as supplies.
What no supply has is asked of peers, by the same code that fills a node's own disk, and peers now answer from their archives too. Each kind of job has its own queue and thread, which replaced the table of turns, the merger and the reader of the past.

**A restore** goes the other way, and has the same three layers. `Restoration`, in the same crate, takes the reconciler's view of a disk and does no I/O. It chooses the snapshot, the order of the epochs, and what to report as lacking.
`Restorer` carries that out on any disk, with the same checks of bodies and certificates as an upload. The node only opens its files, in 50 lines where it had 783.

At first `restore` was left in the node, since moving it would remove no code. That was true, and moving it added 125 lines. But only real processes could test it, each with one fault.
The simulator now restores nodes beside its writers, faults and forks. Its seeds found nothing wrong with that. Reading the code for the move found two bugs, which have stories:

- Cold genesis accounts ended a restore before it took any state or body. The lifecycle rule that the manual advises makes them cold first of all.
- Another history's certificate in the first copy hid the right one in the second, since a restore lacked the upload's check of each frame.

Two more came up after the move:

- With a hole in the headers, and a body or the genesis accounts lost too, a restore said that all else was restored, though it had stopped at the hole. It now names both. The test is `a_hole_in_the_headers_is_named_whatever_else_is_lacking`.
- The search of a damaged file took time that grew with the square of its size. Any bytes read as a stored header, so a false count at each start made a list that ran to the file's end. A list is now read only if its count fits an epoch.
  `a_search_does_not_read_to_the_end_of_the_file_from_every_start` counts the bytes that it decodes.

Three things stay apart.

| What | Why |
|---|---|
| `Restoration` is a type of its own, and no state of `Reconciler` | It runs once and in a fixed order, and must end with a cause. It has no use for queues, retries, roots or a mark, and must never write to the archive |
| Choosing the history to trust, and salvaging local headers, are in the `Restorer` | Each step depends on the verification before it, so as outcomes they would only be passed back and forth. The simulator runs the choice. Salvage reads real files, so real processes test it |
| The executor's backfill, check of the past and stocks, in 616 lines | They ask peers, pace, and blame liars. Their whole choice of what to fetch is `Proofs::missing` and the reconciler's wishes, about 15 lines. Nodes with no archive need them too, and the store's bodies have one writer |

Running the executor's fetcher against an archive that poses as a peer was weighed too. It needs a `ChainReader` over a catalog, and loses what the manual promises of a restore: that nothing is taken below a hole
under a checkpoint, and that a failure names what is lacking. The one piece that both paths had twice, mending a damaged epoch or handover from an untrusted copy, is now `keyturn_storage::Mending`.

**Cold** is a third answer beside "lost" and "out of reach". S3 says `InvalidObjectState`, and Azure `BlobArchived` or `BlobBeingRehydrated` with the status 409, which the library reports as "already exists". A cold epoch is not pruned, because nothing has read it back.
**A frozen mount** needed no state. Each request to a directory has a timeout, which is safe only now that a late write can bring nothing but the right bytes.

## What failed

- **It is not less code.** The judgement of rivals, the replacing of parts and the uploader went, but the catalog of histories, the reader of the old layout and serving peers came. Without tests, `archive`, `history` and the node's `archive` have 6,764 lines, where 0.3 had 5,577.
  A search for dead or repeated logic found only the check of certificates.
- The simulator found two bugs of the new code. A body that a peer brought between the reading back of an epoch with holes and its pruning was pruned unarchived (seeds 57, 332 and 928). And a restart counted each gap as damage, also of blocks that the archive had never had.
- **A reading back checked the archive's place only before its first pass and after its last.** A mount that was gone for both passes took the first one's writes and gave them back to the second, and the node pruned what its archive lacked.
  Seed 55 showed it with an older copy, which answered the second try at an unreadable part. The first guess was to repeat such a pass, but the same copy answered that one too. The place is now also checked between passes.
- A reading back could be the job that completed a fetched epoch, and it built no index. The epoch was then pruned, and look-ups in it failed until the scrub came by. The default seeds never reached it: it was found by asking why one test was slow, and on a loaded machine it then showed in 5 of 10 joins of a real node. The simulator's judge and a story now check it.
- A reading back blamed the store if its second pass wrote too. But peers bring bodies between the passes, so a new pruning node called its healthy archive failing in 4 of 10 joins. The simulator asks for health only once its faults have ended, and missed it. The passes now go on while each leaves less lacking.
- An epoch that was lost with its index made the merge above it fail for good. The status then named a missing page instead of the gap, and called the store failing.
- The first version pruned older epochs while the store refused writes. That is safe, but the manual promises otherwise, and the test against MinIO caught it.
- The first check for an older copy failed if the newest epoch could not be looked at, which brought back the very stop that this design was to end.
- An export asked its node only for bodies up to the height that the node had at first, though the headers went further.
- The test that kills a node at each request still assumed one thread, which pruned an epoch before it began the next. The next upload now runs beside the reading back, and if it won, the proxy hung both and the node rightly pruned nothing. That failed 1 of 4 loaded runs, and a run with the reading back slowed by a second. The test now holds that upload, and goes on killing until the epoch is pruned.
- **A wiped node took 76 s to read 220 small epochs** on a loaded machine. An epoch costs about 17 requests in a row, and the node read only one at a time if its disk held the epoch too, or while any upload or reading back ran,
  which under load is always. Epochs of up to 8 MiB that the archive lists are now read four at a time in both cases. With 20 ms added to each request, 60 epochs that the disk held took 27.8 s before and 6.3 s after (one run each).
- A test froze a follower for as long as a load took, and expected its stream to go on. Once that passed 25 s, the client's new pings rightly ended the stream. The test now reads it with a plain HTTP client.

## What is left

- A look-up in an epoch whose table is not in memory lists its folder first, and one in the old layout asks for each index page under the new name first. Each is one more round trip.
- Old parts that a repair has made useless, and those of exports of an open epoch, stay for good, since nothing deletes.
- A copy that already holds an epoch, and stands in the archive's place only within one pass, goes unseen. That is as if the archive had lost the epoch just after it was read.
- The simulator's histories have one committee, no references and no snapshot but the genesis accounts, and its parts are small. Real processes and the crate's other tests cover those.
