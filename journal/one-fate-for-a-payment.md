# One search gives a payment's fate, and each payment has its own proof

**The problem.** The chain paid no reference twice in any recorded fault run, but testers found a dozen ways to have a client call a settled payment unpaid, too old or withdrawn. Each advised a new payment.
They had two causes. One flag, `is_whole`, stood for all rows of a file, and was true whenever no row was left open, also if rows had been closed as `pruned`. And four functions each searched in their own way:
a run's tally, the look-up by reference, the look-up with `created`, and the check of terms.

**The options.**

| Option | Result |
|---|---|
| Correct each site, as the reports proposed | Six one-line changes. It leaves a flag that any later caller can misread, and four searches that disagree |
| Run look-ups through the tally, with a made-up order | The dated look-up did that. But the tally compares ids, so it fetches receipts for a made-up order, and fails where those are pruned |
| One search below both | Chosen |

**The design.** `Inquiry` in `crates/client/src/fate.rs` takes a proved state and a list of names, each a reference with a creation time or none. It gives the orders that it finds, and an `Absence` for each name that it has ruled out.
An `Absence` has the height of that state, and no code outside the client can make one. `too_old`, `expired`, `voided`, `unpaid_through` and "withdrawn" each need the row's own. Before protocol version 5, the search of all the account's orders gives it.

Only the statement and the proved state rule a name out. The state does so for an account that has logged nothing, and for a creation time above every rise of the floor, since each dated outcome schedules a rise to its own time.
That second proof is new, and spares a new dated file the statement. The log and a node's receipts can only add orders, so the log is asked at every node and the answers are joined.

**The test.** `crates/keyturn/tests/cli/histories` draws a history with all fourteen roles of an entry, a lasting and a dated account, and two changes of committee. It asks through stale, pruning and lying nodes with pages of two entries, by the command line and by gateways.
Every answer must fit the final statement, and none may be unknown beside an honest node. Both of its seeds fail on release 0.4.0. Its pruning is played by a proxy, and it does not ask the Python client.

**Costs.** A look-up in the log goes to all named nodes, and waits up to 1 s for a silent one, or 5 s if only one other has answered.

**A wrong guess.** Asking nodes for a reference's receipt seemed needed only for dated payments. A test of the gateway showed that it also finds a lasting one whose entry a node hides.
