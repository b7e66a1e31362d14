# A burst still does harm where only one link is thin

**Found by** a tester of [the fix for slow links](bug-burst-halts-slow-links.md). Each case showed in two runs of two, at 5 Mbit/s. The causes come from reading `replica/outflow.rs`.

| Case | What happens | Cause |
|---|---|---|
| One of four validators is down, and one has the thin link | No block for 33 to 37 s. With all three links thin the gap is 4 s | A queue counts only if its peers weigh a third of the total, though no quorum exists without this one |
| Only the entry validator's uplink is thin | None of its transfers settles for 80 s. On 194854a the pauses were 50 and 16 s | A cut sends a first window whatever the backlog. The others commit on time, so the window never narrows, and each batch arrives expired |
| A follower's uplink is thin | It falls ten blocks behind, and refuses reads | A node with no lane never narrows its window |

**Open.** The second case is worse than before that fix, which stays since the halt that it ended was worse still. Untried ideas: count validators that are down as slow, narrow the window when the lane's own batches expire,
and have a follower pass less while it is behind. A window that grows only with what blocks have held of the lane was begun, and not tested.

**Tests,** expected to fail: the three scripts in `known_issues/`.
