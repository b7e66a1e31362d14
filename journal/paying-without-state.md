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

- The record of versions 1 to 4 is still kept and searched as in release 0.3. `Light::scan_before_log` is the one way into it from version 5, and a search with no caches can replace what lies behind that.
  That must wait until new networks start at version 5. On version 4 with nodes that prune and no archive, a wallet that stops keeping its record can never make its list.
- Of 133 older tests of paying, 106 pass as they stand on version 5. The other 27 expect a file of that record, a refusal that the log makes needless, or a former spelling under version 5, and must name version 4 when the default changes.
- The log is not asked for former spellings. An order of release 0.1 can only be there if it was under way at a raise straight from version 1 or 2. A reference that a file gave between quotes, and that a spreadsheet then unquoted,
  is found if `pay` reads the statement, and is otherwise left to the check for duplicates.
- With no `last-payment`, each `transfer` fetches the tip's certificate as well as its receipt's.
- A file of payments has no column for `created` or a memo, so `pay` refuses a dated account. The results and the check for duplicates need those columns too.
- A proof file has no subject for an entry of the log, so `--receipt` and `--out` still need a node with the block.
- The log is asked for one reference at a time. A large file from a busy account wants a route that takes many.
- `pay` still notes its rows in `signed/`, only so that a later run that is stopped calls them `unknown`.

**Tests.** `wallets::lasting`, `wallets::dated`, `wallets::open_drafts`, `the_raise_to_version_5_loses_and_doubles_nothing_from_any_wallet_or_draft`.
