# The next committee accepts its handover

**Problem.** Up to protocol version 4 a change is final at its cut-off, half an epoch before it takes effect. Nodes therefore had to predict that they would be able to sign half an hour later.
Two simulator stories showed the halt when four of ten validators lose a key after their report. Three more tests showed links between newcomers that nobody tried.
Each fix had added a guess: reports as late as possible, a count of the colleagues that a new seat reaches, and an exception for the last six blocks. Approvals were counted only once, so
a migration activated after two of its three approvers had cancelled.

**Decision.** From version 5 the cut-off fixes a candidate, its members answer in ordinary control messages, and the epoch's last block counts them. [The specification](../docs/specification/governance.md) has the rules.

## Options

None of the others was built.

| Option | Why not |
|---|---|
| Fall back to the old committee if the new one commits nothing in time | A timeout would decide the committee, and two committees could each commit the same height |
| One certificate of the new committee in the last block | That block's leader could leave it out, and so postpone any change |
| Require `min_ready` to accept | With the default of 0.9, each restart wave would postpone a change. So only a decline takes a report back |
| Move the cut-off to the epoch's end | Operators would lose the half epoch in which they see who is missing, and reports would race with their sequence numbers |

## Details that took a decision

- **A notice's counter is the height after which it was signed.** That also gives its expiry, and a node stores nothing. A notice that changes nothing is dropped, so none can be replayed.
- **The state has a successor and a candidate.** The successor holds what cannot stop a voter: late registrations, claims and the end of a late-key window. Every rule that looks at the upcoming committee
  still sees one that is certain, so none of them had to learn of failure. The exception is the check for used keys, which must cover the candidate's too. Otherwise a copy of a newcomer's key,
  registered in between, would give a later committee two equal keys.
- **The chain counts a cancellation as a decline.** The first plan had the node send that decline, but then it would not hold while the node is down.
- **Approvals are counted at the last block too,** since a cancellation is now allowed until then.
- **Keys that are being replaced cannot decline.** A thief would otherwise veto the replacement wherever its weight is above `1 − min_ready`.
- **Newcomers link as validators from the approval on,** and not from the cut-off. With epochs of ten blocks only four follow the cut-off, and a postponed proposal would lose and regain its links each epoch.
  A replacement's machine stays a guest, because its peers would confuse it with the machine that still votes. It needs no more: it sees the members as validators, and proves its links from its side.
- **A rotation's candidate needs only a quorum.** If one decline could stop it, a liar could block everyone's rotations.

## What failed

- A node that had accepted at first said no more when it lost its links. A story cut a newcomer's links nine blocks before the acceptances, and the committee still took over, since a dead link looks alive
  for some seconds. A node now takes back its own acceptance.
- Taking back then used the same count as accepting, which leaves out members that have declined or do not vote. In a seed with no weight to spare, one restarting twin made the others decline and accept
  in turn, at every epoch. Two that had declined could also wait for each other. After its first acceptance a node now counts only links.
- The first 1,000 seeds had four failures of progress. A signer refused the new kind of statement, so a validator behind one reported ready for ever and never accepted.

## Cost and limits

Each handover with a candidate adds one notice for each member, which is about 0.5 MB for 150 hybrid validators (calculated).

- Keys or links that fail in the last blocks, before a decline can commit, still halt the chain until they are back.
- Faulty validators can accept and then not vote, as they could report and not vote.
- Rotations wait while a proposal locks in and fails at every epoch, since they are part of its candidate. A replacement of keys goes before such a proposal, unless that adds validators.
- Versions 1 to 4 no longer check a new seat's links. A blocked link there halts the chain until it works. Nor do they ask whether a needed seat's home made its keys.
  A node whose home did not is still held back, so the chain then waits for `keyturn resume`. Release 0.3 postponed the change in both cases.
  Expected to fail: `known_limit_before_version_5_a_needed_newcomer_with_one_link_does_not_halt_the_chain`, `known_limit_before_version_5_a_needed_new_seat_reports_ready_only_if_it_will_vote`.
- Approvals are counted again, so a thief can withdraw the robbed validator's own approval of its replacement. Before version 5 that had no effect once a quorum had approved.
  We kept it, since an owner who was tricked into approving needs the same right, and the others are a quorum without stolen keys.
