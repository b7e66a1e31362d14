# Paying without state

**Problem.** Up to protocol version 4 the chain forgets a reference after ten minutes, so a wallet had to know all its account's orders before it signed. Its record could be the last copy, a wallet
stopped for good once that was damaged and nodes had pruned, and a draft carried the whole history to its signer: 120 MB at a million orders, and beyond that nothing could be signed offline.
From version 5 [the chain refuses the repeat](../docs/specification/orders.md). This entry is about what the Rust client still has to do.

**Decision.** The client signs at once, and verifies the node's answer: a receipt, or an entry of the log. The only thing that it must know first is what the log lacks, which is the account's orders from before the raise.
Those never change, so they go into one file that is named by the frozen record's hash. The search of version 4 runs once to make it, and so every record that the search could read still counts.
A reference that has just been drawn needs no list, or an account whose history is lost could never move its money.

| Question | Options | Chosen, and why |
|---|---|---|
| Where the versions part | A second paying loop for version 5, or one loop whose search is told where the log begins | One loop. A run can begin under version 4 and sign again under version 5, and must then still find what took effect in between |
| What `pay` knows before it sends | Nothing; the statement; one request to the log for each row | With nothing, a half-paid file stops for a shortfall that it does not have, and a dry run cannot count. The statement is the only proof of "unpaid", but grows for ever and is pruned. So it reads the statement while the account has at most 4,096 entries and 32 more for each row, and otherwise asks the log. Those two figures are estimates, not measured |
| A row that no node shows | Call it `not_sent`, or `unknown` | `unknown`, with no `unpaid_through`. A node that hides an entry only makes the client sign a repeat, whose answer is the first outcome |
| How a signer with no network knows that the log protects a draft | Trust a field, or make the orders invalid before version 5 | Every order of a draft is `long`, even one that lasts a window. A plain order has the same bytes in version 4, so a drafter could otherwise get a repeat signed with no check |
| How that signer learns the frozen record | The history, or a proof of the account | The proof, and the list in its own wallet. On a network whose genesis is of version 5 it needs neither |
| Where a dated account's search starts | At the raise, or at the first block that could take that `created` | The latter, since such an account may have 3,000 entries a second. The bound depends on the block interval, so committees before a checkpoint count as the slowest allowed, and a time that was set back sends the search to the raise |

**Wrong guesses.**

- A `Cancel` seemed to withdraw any draft. But the log does not know a reference that was paid before the raise, so cancelling that succeeds, and would report a paid draft as withdrawn.
  Requiring the list of whoever submits would have kept a bank from withdrawing a live draft through pruned nodes. So only drafts of version 5 can be withdrawn, whose signers have checked the list.
- Receipts of version 5 seemed harmless in the old record. They lead past the frozen hash, so a whole record would no longer match it. They are now kept out.
- A conflict seemed final on version 5. In a dated account it is so only if the rival has the same `created`, or holds the reference for the attempt's whole life.

**Not done.**

- With no `last-payment`, each `transfer` fetches the tip's certificate as well as its receipt's.
- A file of payments has no column for `created` or a memo, so `pay` refuses a dated account. The results and the check for duplicates need those columns too.

**Tests.** `wallets::lasting`, `wallets::dated`, `wallets::open_drafts`, `the_raise_to_version_5_loses_and_doubles_nothing_from_any_wallet_or_draft`.

## Deleting the record

Once new networks started at version 5, the record had one job left: to make versions 1 to 4 quick, and to keep them paying through pruned nodes. That took twelve stores and a search by brute force, and caused two known issues.
It is gone. Before version 5, each payment reads the account's orders from a node's list, or else from the statement, and checks them against the proved hash. It writes nothing.

| Question | Options | Chosen, and why |
|---|---|---|
| When an old record is read | First, which is quicker; only once nodes say `pruned` | The latter, as in Python. A record rests on its checksums, and what nodes give is proved |
| Orders that a killed run of 0.3 left in `sent/unanswered/` | Keep the guessing as a migration; ask for one look-up with 0.3 before the upgrade | The look-up. The guessing was 294 lines with two known limits, and matters only if no node has the block |
| Whether safety needs `signed/` to be written | | No. A signature at a verified height lives for less than a window, and so for less than the hold of any later outcome. Only drafts that releases before 0.3 dated ahead need it, so it is still read |
| Drafts before version 5 | Gather a history; send the signer to nodes | Nodes. A signer still checks the history in a draft of 0.3, so a cold wallet keeps that drafter until the raise |
| A receipt file from the log | Always with its order; the order is optional | Optional, since `receipt get` knows only a reference. With no order, `--to` and `--amount` fail |

What this costs before version 5: a payment's time grows with the account's orders, and a wallet stops once all its nodes have pruned an order that it sent after the upgrade. A node prunes only if an archive or a keeper has the block, so there is a node to name.
If there is none, no fix exists, since a hash does not show which references are under it: `known_limit_a_wallet_that_has_lost_its_record_pays_though_nodes_have_pruned_its_orders`.
That cost proved too high, and [the record came back](bugs/wallet-stopped-at-pruned-orders.md).

**A wrong guess.** Former spellings seemed needless in the log, since only old releases sign them. But a cell such as ` "A"` still keeps its quotes, and a spreadsheet then saves it as `A`. That paid twice whenever `pay` did not read the statement.
The log is now asked for them too, which costs `transfer` one more request. Only the statement proves that a spelling is absent. Where that is not read, the client takes the word of two nodes, since one liar could otherwise get the payment made again.

**Tests.** `wallets::old_records` and `wallets::signing` run the real release 0.3 to write records and drafts.
