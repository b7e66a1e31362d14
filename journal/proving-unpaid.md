# Proving "unpaid"

**Problem.** The log proves only presence, so a look-up of an unused reference read the whole statement. A debug build read 168,000 entries in 0.7 s. A day's 43 million would take three minutes, and a request has 50 s.

| Option | Verdict |
|---|---|
| Believe several nodes that their logs lack it | Quick, but a 404 would no longer rest on a proof |
| Commit to a sorted tree of references | Every validator would hash a path on disk for each payment, for the sake of a rare read |
| Index the verified statement in memory | Each start would read it all again |
| Index it on disk | Chosen |

The gateway reads its lasting account's new entries every two seconds, and keeps eight bytes of each reference's hash in sorted runs, which merge as they double. They have the checked pages of the list of earlier orders.
The manifest names a height and the account's running hash there, and a look-up's statement must go on from that hash. A hit, damage or a missing index all mean "read the whole statement", so none can make a paid reference look unpaid.

**Costs.** By calculation 43 million orders take 350 MB, and a look-up reads at most 17 pages of each run. A node serves each entry once more. A dated account has no index, since `created` bounds its search. ([It now has one.](silence-is-no-proof.md))

**Not done.** No run had 43 million orders. A copy on a new machine must read the whole statement once, from a node that still has it. The command line uses the index only on a gateway's machine.
