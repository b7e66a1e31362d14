# The gateway called a declined hold held

**Found by** a tester of clients, who delayed a node's answers. The first request timed out, the receiver declined the hold, and a repeat that was sent after that got `held`.

**Cause.** The gateway looked for a hold's end only if the outcome was marked as earlier. But a repeat joins the order that is under way, or signs the very same one, and so gets its receipt as its own.

**Fix.** While it makes a hold, the gateway reads the present height. If the receipt's block is not above that, the hold may be older than the request, and its end is looked up. Requests that wait together share that read.

| Option | Verdict |
|---|---|
| Look up the end of every hold | It takes two reads for each hold, and a quick receiver would turn the first answer into `settled` |
| Mark calls that join an order as earlier | It misses a repeat that signs the same order anew, here or at another copy |

The command line and Python read the account at the start of each call, so they do not have this fault.

**Cost.** A hold's answer waits for that read, which takes about a second if a node is silent.

**Test.** `a_repeat_gives_the_end_of_a_hold_whose_first_answer_was_delayed`.
