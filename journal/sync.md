# Sync and snapshots

**Problem.** One client must serve a validator that missed one block, one that was down for 40 s, and
an empty node that faces 315 million headers and 10 million accounts. Any peer may lie or go quiet.

All timings here are from one 32-core machine, shared with other jobs at a load of 80 to 420, on
loopback. Round trips were counted in tests with simulated 80 ms links.

**Headers first, always.** The stored chain holds only certified headers, and may be far ahead of the
state. Every body and snapshot part is then checked by a hash, so it can come from anyone, and a
crash leaves nothing that needs undoing. Consensus can still commit a block whose header came without
its body; otherwise one peer could stall a node by sending only the header.

**No request is remembered by the part that wants it.** Each part asks for whatever it lacks and is not
pending. An overdue request stops counting as pending, though its answer is still taken. So loss, a
short answer and a departed peer need no code of their own. We rejected on paper a timeout that bans: after
a partition every peer would be serving one. A peer that failed is a last resort instead.

**Claims choose whom to ask, never what to wait for.** Epochs are fetched side by side only up to a
tip whose certificate has been verified. One block takes one round trip, and 80 blocks take three.

**Snapshots at the same heights everywhere.** With local timers no two nodes would hold the same one,
and 1.2 GB would have to come from one peer. The spacing follows the state's size:

| Spacing at 10 million accounts and 3,000 transfers/s | A wiped validator votes after, killed just before a snapshot |
|---|---|
| A thousandth of the state's bytes in transfers: 400 s | 25.6 s, of which 15.5 s was replay |
| Half of that once 400 blocks have passed: 200 s | 18.5 s, of which 8.8 s was replay |

We kept the second. Halving it at every load would, by calculation, write 60 MB/s at 30,000 transfers/s.
The other 10 s are the download, for which three peers at their default 400 Mbit/s need at least 8 s.

**What failed.**

- An empty node that met a lying peer first chose its offer of a snapshot at an absurd height, and
  waited 6 s. Choosing again as more peers answered did not help, since no other peer was being
  asked. A snapshot whose header has not come is now given up after 1 s.
- The first archive mode took each certificate from whoever sent the body. A peer that had itself
  synced the block has none, so missing ones are now asked of other peers.
- Right after a snapshot the store reported its older bodies as if they reached the tip, so a
  committed transfer could have been called unknown.
- A far-behind node held its old state and the new one at once, which by calculation passes 3 GB at 10
  million accounts. It now frees the old one, and loads it again if the snapshot fails.

**Wrong guesses.** Header sync ran at 288,000 blocks/s on one thread and 298,000 on four. That is the
rate at which eight guest links are read, so we suspected the limit. It was the machine's load: the same
build gave 554,000 when the load fell from about 250 to about 110. A header costs about 18 SHA-256
blocks, most of them for the root over its epoch's earlier headers, and hashing was 60% of the profile.
So the default is now up to four threads.

## A long body whose sender no longer holds it

The fault check found a wiped node that stopped fetching old bodies and logged nothing. It had stopped at a block just after a restart of all nodes, while peers were being wiped and restored.
A body of over 2 MiB comes in pieces from one peer, who can then be blamed. Once that peer says that it lacks the body, it is rightly neither asked nor doubted. But it still
counted as the body's sender, so nobody else was asked. Release 0.1 has the same code. A test shows that stall, and a sender now counts only while it may hold the body.
That the check met this very case is an inference, since the body's length was not recorded. The simulator's bodies are far too short to show it.

## A checkpoint that is older than the anchor

Such a node follows the handovers from its checkpoint, since its operator may have named that to overrule the anchor. So it starts under keys that may be broken.
A seed showed it stopping on a conflict. That looked like a safe stop which the judge should excuse, and was a breach of P6: the node had taken a forged tip
under the old committee, kept it when the true handover came, and skipped there. Tests then showed that a forger who sends such a tip, or one handover, and
goes silent held the node up for ever. Now a tip past the anchor under an older committee is a lie, a handover replaces any tip above it, and
a disagreement below the anchor starts the trail again. Starting from the anchor would be simpler, but a node with a forged one would then vote before it met the checkpoint.

## What a node fetches

| Its situation | What it fetches |
|---|---|
| It holds a committed block, but has not verified all of it | Nothing. It takes the remaining signatures for valid, and checks them only if that gives another header |
| Up to four blocks behind | Headers, the last one's certificate and the bodies, in one round trip. A follower tracks the chain this way |
| Further behind | Headers with one certificate an epoch, then the bodies from up to 32 peers at once. It executes them with no signature checks |
| Four epochs or more behind | First the committee changes and a certificate that proves the tip, then whole epochs from many peers, checked on `workers` threads |
| 200,000 blocks or more behind, or behind its anchor or checkpoint | The committee changes and the tip, and then it **skips** to the epoch of the block before the tip. A quorum holds that block, while a liar may be alone in holding the tip |
| No state, very far behind, or no peer has the next body | A snapshot, and then the bodies after it |

Each body is checked against its header, and each part of a snapshot against the state root in a
header. A validator that gets a block's header but not its body commits its own copy, if it has voted
for that block. So the body outlasts a peer that alone had committed it, and then withholds or loses it.

## Bad peers

| The peer | The node |
|---|---|
| Claims a height that it cannot prove | Asks it ever more seldom, and waits for nothing |
| Answers late or never | Asks another, and for a while uses this one only as a last resort |
| Sends anything that fails a check | Drops all that it sent, logs a warning, and asks it nothing for a minute |
| Offers a snapshot that few others hold | Takes the newest one that is widely held |
| Offers another history that only an older committee has certified | Treats that as any other lie |
