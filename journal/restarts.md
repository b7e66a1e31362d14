# Restarts

**Problem.** A validator that forgets a vote can sign a conflicting one, and a restored backup cannot
be told from an intact disk. A rule that trusts the disk when it looks whole is therefore unsafe.

**Options.** Trusting the disk fails as above. Never resuming without a moving chain is safe, but a
power cut of all validators would then need every operator to step in. So there are two ways back, and
every start goes through both: while the chain moves, sign only from a height that no earlier life can
have reached; when it stalls, resume from the record merged with what peers show.

**What failed**, in the model that came before the product or on paper:

| Draft | Failure |
|---|---|
| Peers show only the node's latest vote | It voted again in an earlier round: fork |
| The node counts itself toward the quorum of answers | One liar and one laggard convinced it of an old height |
| Answers of other restarted nodes count | Wiped nodes vouched for each other at an old height: fork |
| Whether the record is lost is judged anew at each start | A second restart made it look intact: fork |
| Any own vote that the record lacks means a twin | One peer replays old votes and every node stops |

**Changes made while building it.**

- The first plan had each answer carry the certificates that prove its height. That is 149 times
  341 KB for each restart, and 45 validators restart at once. An answer now only claims its height, and
  counts once sync has proved that the chain got there.
- The argument for "two above the highest answer" needs the answering quorum to meet the quorum that
  committed the next height. If the committee changes between the two, they need not share an honest
  member. The node then asks again.
- A node that is cut off also sees no commits. So only answers to a question asked after the stall
  began count toward resuming in a stall.
