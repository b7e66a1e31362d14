# The names of a payment

Testers of release 0.5.0 found eight wrong payments and wrong answers with one cause. A payment has several references, since earlier releases hashed a text as it was given, and each caller made its own list of them.
Paying had two lists, the look-ups three, and Python another three. Each also had its own rule for which of several outcomes counts.

| Bug | What its list or rule lacked |
|---|---|
| [An old draft was paid twice](bugs/old-draft-paid-again-after-the-raise.md) | Long orders |
| [An issue was made twice](bugs/respelt-order-was-made-again.md), and Python paid a name with another amount | Other actions, and other amounts |
| [A paid payment was called too old](bugs/respelt-payment-was-called-too-old.md) | The rare spellings, which came in a later check |
| [A paid payment was called withdrawn](bugs/respelt-payment-was-called-withdrawn.md) | A cancellation had no other name, and its outcome then hid the payment |
| [A claim was given as an outcome](bugs/claim-was-called-a-rejection.md) | The test for a claim |

## Options

| Option | Verdict |
|---|---|
| Rename old payments at the upgrade | The chain has only hashes |
| Drop the rule about spellings | Users of 0.5.0 have respelt their references as they were told, so a retry would pay again |
| Refuse to submit a misspelt draft long after the raise | Release 0.5.0 still submits it |
| Ask for every spelling on every route | 2,400 look-ups for each payment. Only the look-up of one name can afford that |
| One list, complete before the first check, and one ranking | Chosen |

## The design

`Names` in the crate `names` has every reference of a payment, and `Rank` orders its outcomes: first one that has taken effect, then one that is this very payment, then the one under its own reference.
In Python these are `respelling.with_all_names` and `results.best_of`. `golden/names.json` lists spellings, orders and kinds of account, and each client's test sends every case by each of its routes.

A run's first check finds the rare spellings that the account has used, and all later checks take them. That replaced a late check which restarted the others. If pruning leaves that search a gap, the name is neither signed nor called unpaid.

The index behind it no longer selects by role, amount or outcome. The filter by amount had saved the hashing wherever no old payment had that amount. But a look-up knows no amount, so it found what a payment missed.
The index has a new directory, `unmarked`. Those of 0.5.0, in `plain`, have marks beyond the orders that they dropped. A dated account's index of names stays where it is.

A look-up used to search twice, the second time with the rare spellings. It now searches once. For a lasting account with no index at hand it asks the log for all of them, since building one would read the whole statement.

We first let a look-up pass over a claim under the text's own reference, and go on. But that claim had ended the search, so "absent" was said with no proof. The test of pruned nodes caught it, and the look-up now starts again under the transaction's reference.

## Cost

We measured none of these anew. The figures are those of [release 0.5.0](one-name-for-a-payment.md#rare-spellings). A network that began with version 7 has none of them.

- For 512 windows after a raise to version 7, which is 85 hours by default, a head office's transaction with no UETR makes its claim, and each name with a BIC waits for a present state. After a raise to version 6, every text waits for one as long.
- Each name with a BIC takes 0.25 ms of hashing, on several cores, if its account made any unmarked order before that end. It used to take that only if one had its amount.
- A claim is signed after that search, and no longer beside it.
- The new index is read from the statement. Where nodes have pruned that, each such name takes 2,367 searches of the account's other index, or of the log, as it does after an upgrade from 0.4.1.
- Python's `cancel` of a text searches first, and a misspelt one takes two orders.

## What remains

A draft under another spelling and a new payment under the right one can both settle if they are under way at the same moment. Only a claim would stop that, and only a transaction makes one.
