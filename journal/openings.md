# Who may open accounts

**Problem.** Version 3 bounds the accounts at 16.7 million, and lets a block open 1,024. With no list of openers one account opened
24,149 in 16 s, so it would reach the limit in three hours (extrapolated). No bank could then open one. A list is no default, since the
chain cannot know whom to put on it.

A rule has to serve three users: a bank that takes on 100,000 customers in a day; a test network whose million funded accounts each open
one within minutes; and an operator who has set nothing.

| Option, on paper | Why not |
|---|---|
| A rate for the whole network, as nodes ration before version 3 | One account takes the whole rate, and a million take four days |
| A budget for each opener | It opens more openers |
| A least balance, or a budget in proportion to money | The money moves on to a fresh account. Locking it would change what a payment may spend |
| An opener hands part of its budget to each account that it opens | It is sound, but adds a number to every account, and so to leaves, proofs and snapshots |
| Only the accounts of genesis and listed ones open | It is sound, and stops a program whose first account opens the next |
| **A common quarter, and then a quota for each account of genesis** | Chosen |

Only two things cannot be multiplied: money, and being in genesis. The second is known from an account's number, with no new state.
Counts are kept for at most 1,024 quotas, and only once the common room is gone. So a network at peace has the same state as before,
and its first four million openings meet no rule at all.

**What remains.** One account can still use up the common quarter, in about 45 minutes, which costs each node 0.8 to 1.1 GB for good
(calculated). A bank that is not in genesis then needs a proposal, or an account of genesis to open for it.
With no fees, the chain cannot tell such a bank from one more account of whoever takes the room. The two sound options above change verdicts, and so need a new protocol version. [Version 6](version-6.md#what-was-left-out) took neither.
`known_limit_a_bank_that_is_not_in_genesis_can_open_accounts_whatever_others_open` shows it.

**Found on the way.** A block's 1,024 counted rejected openings too, so an account could take them all in every block, for ever and at no
cost in room. Only accounts that are opened count now.
