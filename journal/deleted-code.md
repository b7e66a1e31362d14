# What protocol version 5 let us delete

**Problem.** Version 5 puts facts on the chain that wallets and nodes used to infer, and the inference was then to go. But all stored data must still open, and every running network stays on version 4 until its raise.
There it must be safe, and survive a power cut with no operator. Each piece was held against those promises.

## What went

These are lines of Rust and Python outside the tests, the lab and the fault check, by `git show --numstat` of the commits that deleted each item since c39229f. A rewritten line counts in both columns.
Of a commit in brackets, only that item's files count. Much of version 5 came in other commits, so the difference is not the change in the project's size.

| Item | Removed | Added | Commits |
|---|---|---|---|
| Rust's records, guesses and gathering of histories | 2,421 | 1,039 | 997514ca |
| Python's records and guesses | 2,493 | 1,629 | 01b18c1a |
| The second signing path | 442 | 1,041 | 73814ed7 |
| Restart rules that only spared a `resume` | 488 | 362 | f59bd138 |
| The prediction of readiness | 199 | 719 | 84133bdd, ab4727ce |
| The time's catching up | 445 | 234 | 30d09124 |
| The signer's first protocol | 161 | 75 | 49ba307a |
| Link dialects 2 and 3, and presumed answers to the read barrier | 229 | 72 | 0fd17adc |
| Fallbacks for old nodes' routes and fields | 169 | 58 | d55277e7, (b4da0cb9, f8cea754), and the defaults of 14 fields in `crates/api` |
| Answers that were bent for old commands and nodes | 27 | 10 | cf159d93, (ea2109eb) |
| The lock against 0.2's export, `--since` and `--again` | 33 | 7 | caf65065, (49a217fe) |
| All | 7,107 | 5,246 | |

The first estimate was about 10,000 lines. It left out how much version 4 still needs.

## What stays

| Kept | Why |
|---|---|
| Both clients check a draft's history | Release 0.3 wrote such drafts. A signer with no network has nothing else to show that their rows are unpaid |
| Python also writes a history, before version 5 | `draft.sign` never asks a node, so without those 45 lines the example of several holders in 0.3's manual raises `Unchecked` on every network that is not raised yet. The command line's `payment sign` can ask nodes, so its writer went |
| A wallet's `unfinished/` | The chain refuses a repeated reference, but each `transfer` with no `--reference` draws a new one. So on version 5 too, only the note keeps [a killed run that is repeated](bugs/transfer-repeated-in-doubt.md) from paying twice |
| Rule R7 | At a vacant seat, nothing else clears the mark of a record that was lost after its first vote. A node that was wiped once would be held back after every later power cut |
| Rule R9 | A standby misses the five seconds of a takeover without it, [as its deletion showed](seats.md#deleting-the-earlier-rules). Rule R10 also relies on it, to let a paused process sign again at once |
| `Coverage` | It is a stored field of the labels of 0.3's records and guards, and travels on the signer's link. It also keeps a copied or reset guard from passing for a whole one |
| Reports of readiness, and one check before them | The cut-off counts reports on every version. At a vacant seat, a node reports no key for which rule R12 would hold it back, since a change is final on version 4 |
| One comparison of the blocks' time with the clocks | Versions 1 to 4 [keep their step](proposer-time.md#earlier-versions), so payments would get too early a date after a halt |
| Python's `again=`, which has no effect | Programs of 0.3 may pass it |

## A key that is put back, on version 4

A node loses `data/` and its new key after a lock-in. It votes again with a whole record, and the chain halts at the activation. On version 5 it declines and the switch is postponed, or, if the key went in the last block, putting it back ends the halt.
On version 4 the node is [held back](bugs/record-vouched-for-any-keys.md) once the key is back, since `signing.keys` went with `data/`. `keyturn resume` then ends the halt. All three were run on four real validators.

We weighed trusting the key if the record has voted in the block before the activation, and did not build it. The machine that registered the key may be started in the same halt, and vote there from its own intact record.
If it then dies and its peers have restarted, the rebuilt node sees just what it sees in the harmless story, and would vote a second time. Release 0.3 holds it back, and version 4 must stay as safe.
