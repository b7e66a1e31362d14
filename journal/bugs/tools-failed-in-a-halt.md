# The commands that end a halt failed in one

**Found by** testers of keys and of the manual.

| How it showed | Cause | Fix |
|---|---|---|
| `init`, `key list` and `schedule show` failed at a node that had started in a halt | Only one of them asked for the last schedule, and a keyless node gave none | They share `last_schedule`, which any validator with its record gives |
| `status` called sound nodes behind, and overstated what was short | Waiting for a quorum counted as catching up | It is a hindrance of its own |
| `status` failed at a production node | It needed a route for operators | It shows what the public route has |
| A past statement failed | Its asset was read from the present state | A closed period takes the last state |
| A corrected PIN used up tries | The shipped unit's copy of a PIN never changes | A process never tries a refused PIN twice, and the runbook restarts it |

A wiped node still gives no schedule, since `key list` would call a key in force unused.

**Tests.** `cli/hindrances.rs`. The PIN has none.
