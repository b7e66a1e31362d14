# Keys outside the node

**Problem.** A bank will not keep a validator's keys in files on a machine that faces the network, and a standby with a copy of those
files is a second validator that can equivocate.

## What travels

| Option | Outcome |
|---|---|
| A request type for each kind of statement | It repeats nine structures that live in four crates, and each must encode exactly as the original does |
| **The bytes that are signed, which the signer decodes** | Chosen. They start with the name of their kind, so the signer has one table of kinds and roles, and decodes the two on which it decides: votes and control messages |

A key in a signer or a token is a `SecretKey` like any other, so consensus, the mesh, readiness and the operators' commands have one path.
The cost is that signing can now fail. Making every constructor of a signed value return an error would have touched several hundred
calls, nearly all with keys in memory. `try_signing` wraps the dozen that can meet a remote key, and a failure outside it panics.

## What it costs

`keyturn-lab bench signer` has two networks of four hybrid validators take 1,000 transfers/s in turns of 20 s. In one, every validator has a
signer 2 ms away. The aim was to add under 3% to the p99, which on loopback is 16 ms. The machine was busy, and all shared one disk.

| p99 in ms, three turns each | Key files | Signers | Added |
|---|---|---|---|
| All files in memory | 550, 541, 540 | 564, 545, 545 | 2.6, 0.8, 0.9% |
| On a disk whose sync took 0.8 ms, and one time in ten 3.6 | 536, 536, 533 | 544, 556, 542 | 1.5, 3.8, 1.6% |
| On a disk whose sync took 3.9 ms, and one time in ten 7.8 | 553, 560, 557 | 584, 781, 573 | 5.7, 39, 2.9% |

A block waits for three signatures in a row: the proposal, a prepare and a commit. Their round trips add 6 ms, and the rest is the guard's three
syncs. So the aim holds while a sync of the signer's disk takes under about 3 ms. The first guess, that the consensus thread's wait for the
signer was to blame, does not fit the first row.

Two ways to hide a sync were weighed, and neither was built:

| Option | Why not |
|---|---|
| The guard replies first, and syncs afterwards | After a loss of power it could not tell what it had signed. It would have to risk a conflict, or refuse the height, which halts a chain that needs it |
| The node writes what a vote rests on while the signer works, and sends the vote with no sync of its own | It would save as much as the guard's syncs cost. But the core would have to sign in two steps, and a vote would no longer leave only through the node's record |

## The guard and the standby

The guard is the node's own signing record, opened by the signer: it already keeps two heights, survives torn writes and notices damage.

One such file was not enough. With a bit flipped in its newest vote, a cut, or an older copy in its place, it reads as a write that a crash
tore, and the signer started without a vote that it had given.

| Option | Outcome |
|---|---|
| Stop on any torn write | Every power cut during a vote would need an operator, and cuts and older copies still pass |
| Each vote twice in the file | It mends a flipped bit, but not a cut or an older copy |
| Two records, synced at once | Built, on the wrong guess that the disk would merge the syncs. In a script on a busy machine, one sync took 2.8 ms at the median, two at once 5.0 and two in turn 6.0 (500 of each) |
| **A copy of the votes that is not synced** | Chosen. A start takes the union. A power cut together with such damage can still go unnoticed, and so can a restore of both files |

A standby that is given the lease restarts by `exec`. Joining in place would have needed a second way into the rules for a returning
validator, which are the hardest ones. The node that loses the lease restarts too, so that its links stop counting as the validator's.

Four validators on one busy machine, a block every 100 ms, one run. The time runs from the fault until two more blocks have committed
with the standby voting:

| The active node is | The chain moves without it | The chain needs it |
|---|---|---|
| Killed | 0.7 s | 3.0 s |
| Paused | 2.5 s | 5.5 s |
| Cut off from the signer | 2.7 s | 5.4 s |

A silent fault costs the lease of 2 s, and a stalled chain the 2.2 s that any restarted node waits before it trusts its record.

That wait protects a node from a record that was rolled back, which a guard already rules out. So a process that has merged its record with
the guard's now signs as soon as a quorum has answered (rule R9). Shortening the lease instead would have made a hiccup a takeover.
The same test then gave, again in one run on a busy machine:

| The active node is | The chain moves without it | The chain needs it |
|---|---|---|
| Killed | 0.4 s | 0.9 s |
| Paused | 2.4 s | 2.3 s |
| Cut off from the signer | 2.4 s | 2.4 s |

**What went wrong.** A signature that failed left the core without keys until the next height, which in a stall never comes. The node now
hands its keys in again after any failure. And a standby is not vouched for as caught up while the chain has no weight to spare, since
its own validator's answer does not count for it. It still takes over.

**A cost that remains.** The signer syncs a vote before the node does. A node that dies between the two finds a vote in the guard that its
record lacks, and counts as having a lost record, though only for that height's certificates. It is not held back for that.

### A signer that is restored whole

Rule R9 took any guard that held a vote for complete. With a restored one, a standby signed at the open height as soon as a quorum had answered,
against a vote that none of them had heard. So a signer made a restore less safe than key files do, where rule R3 protects a moving chain.

| Option | Outcome |
|---|---|
| Notice a restore by the files' inodes or times | It misses a snapshot of the disk, and fires when a signer is moved |
| Trust a guard only if its newest vote is near the open height | Every takeover on a moving chain would be slower, since the guard is then some heights behind |
| **Trust only heights that the signer's process has seen from their beginning** | Chosen. A restore needs a start, and a takeover seldom follows one within three heights |

In a stall, a node beside a restored signer still resumes by rule R5, and counts as faulty as any with a rolled-back record does. A snapshot of a
running signer's memory goes unnoticed.

**What went wrong.** At first a guard that had just started counted for nothing. When all nodes and signers lost power between the guard's sync and
the node's, every record was marked and every node held back, in 5 of 5 runs. Validators sign at about the same instant, so that is no rare case.

| Option | Outcome |
|---|---|
| Mark a record only for votes that another process asked for | A standby may win the lease after the power cut, and would be held back. And the node still lacks the vote's certificate |
| Trust any guard again (rule R9) | It brings back the double vote on a moving chain |
| **In a stall, count a guard that holds any vote as an intact record (rule R5)** | Chosen. Nothing tells a power cut from a restore there, as with key files. A vote that a peer shows and the guard lacks ends that trust, until the node's next start |

## Tokens

Release 0.2 took every key with its label's prefix for its own, so `key retire` erased a wallet's keys in a shared token. Labels now name an
owner. Claiming the old keys at the first start was rejected: two directories would both claim them. So they sign, and are never erased.

A token's flag for the last try of a PIN is optional, so a signer also leaves a note after one refusal. Keeping a hash of the refused PIN
would have spared the operator deleting that note, but a mistyped PIN is close to the real one.

A node asked again after each failed signature, and so said that it was voting while its token signed nothing. The signer now tries its keys
after a failure, and hides from the node those that fail. That needs no new message, so it also works for nodes of release 0.2.

An answer shows its asker's votes, up to megabytes, and some tokens sign 16,000 bytes. Showing fewer would hide votes from a node that has
lost its record, so the answer is signed with their hash. The asker says in its nonce that it takes this form, since release 0.2 refuses
a new field. Proposals are signed whole, because their bytes are part of the protocol's version.

## In the simulator

The guard, the lease and the node's side of it now have no socket or clock, and the seeds run them. They found that a standby which had once
resumed in a stall adopted the active node's votes and cleared its mark at once, so it took over with a record that looked whole. The mark now
outlasts the height of any adopted vote.

At first rule R9 wanted all its answers from one height, as the rule for a stall does. In 6 of 7,500 seeds they straddled two, nobody was asked
again, and the takeover took over 5 s. Any height that the node has reached will do.

## Metrics

A signer's failures showed only at its node, where a dead process, a dead token and a full disk were all one `missing_key`.

| Question | Chosen | Not chosen |
|---|---|---|
| Where it listens | Only at `--metrics` | A default port, at which a second signer on the machine would not start. Passing the numbers through the node, which shows nothing just when the node cannot reach the signer |
| What a scrape reads | Atomic numbers that the signing threads write | The arbiter, whose lock is held during a signature: a token that hangs would hang the scrape, and look like a dead signer. The library's histogram, which is locked while it is encoded |
| The server | That of nodes and gateways, on one thread, with 32 connections and 1 MiB | A second, smaller HTTP server |

One flood of 20 s, from 48 connections of which 32 never read, got 57,697 scrapes and used one core. The mean signature took 0.51 ms, against 0.50 ms in the 20 s before,
and the peak of memory rose by 0.9 MB. That was an unoptimized build with its guard in memory, on a machine with spare cores. On one core, the flood and the signatures would share it.

Only callers with no credential are bounded. A connection with one can take 64 MiB while it sends a request, and those connections are not limited.

## Following the runbook

One drill provoked 44 of the 47 alerts on networks of four validators, under a real Prometheus with the shipped rules. 33 fired. The other 11 went pending, and were not held for their whole time.
A preloaded library made syncs slow or fail. `KeyturnNoCommits`, `KeyturnEquivocation` and `KeyturnArchiveTooCold` were not provoked. The two alerts of a filling disk went pending because other programs filled it.

| The runbook said, or we guessed | What happened |
|---|---|
| `keyturn status`, `light` and `audit --archive` run as written | Each lacked an argument, and `URL` needs `http://` |
| A setting can be added to `config.toml` | At the file's end it falls under `[retention]`, and is refused |
| `key list` says whether a key is gone | It said so of a key that a failing token still had. With the node's credential, it listed a key whose file was gone |
| `KeyturnSlowDisk` is about the node's disk | A slow signer raised it too |
| A node with a read-only home votes on | It stops if `data/` is read-only too |
| A wrong clock makes rounds time out | One clock that was 60 s fast cost no round. A slow disk raised the alert on its own node |
| A gateway is busy with payments | 600 waiting reads were enough |
| A node names a signer that hangs | It said `Resource temporarily unavailable`. It now says that the signer has been silent |

Killing the active node and its standby in turn made the guard refuse nothing, so one refusal by the guard raises a ticket.
