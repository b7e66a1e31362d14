# Protocol version 4

**Problem.** Tried as a bank would use it, version 3 had five gaps. One key moved all of an account's money, and a lost key lost it. An
order lived nine minutes, which is too short for a second approver. A wallet had to read every stranger's payment before it could pay. A
token that signs at most 16,000 bytes could not sign a proposal with several applicants. And two changes of governance could be blocked for
good: new keys by a forger, and any change of members by a total weight of 3.

The options were weighed on paper, and sizes are calculated.

## What an account has sent

| Where the record lives | Against it |
|---|---|
| In every sender's posting | 48 bytes on a payment of about 330, in all history, for every account |
| **In the account's leaf alone** | A node that starts must hash the orders of the bodies that it takes in. A node needs its own index to find an account's orders among its receipts |

An Ed25519 leaf grows from 122 to 171 bytes, which is still three blocks of SHA-256. A link is 96 bytes, which is two.

It is not free: a record in memory grew from 120 to 176 bytes in every version, and each order is hashed once more. Bodies keep their size.
The first profile blamed the leaves of two lengths. The larger cost was that a bulk's 256 links overflowed a queue of 128, so each bulk was hashed
alone. These are samples of `perf` on the timed thread of `bench ledger`, with the four builds side by side on a busy machine, two runs each.

| Payments a signature | Release 0.2 | Version 3 | Version 4, queue of 128 | Version 4, queue of 16 KB |
|---|---|---|---|---|
| 256 | 8,785; 8,999 | 9,793; 9,796 | 11,077; 10,745 | 9,749; 10,369 |
| 16 | 5,090; 5,828 | 6,040; 6,449 | 6,433; 7,029 | 5,863; 7,119 |
| 1 | 4,030; 3,934 | 4,413; 4,612 | 4,718; 4,744 | 4,480; 4,217 |

The last column also fetches a record's `sent` ahead of its use, and has larger runs of hashes. The two versions are now within the noise of each other.
Three longer runs in bulks of 16 put the ledger 4 to 13% above release 0.2, and execution at 1.66 to 1.75 µs against 1.47 to 1.71.
The larger record is the likely cause. Keeping `sent` in a table of its own was not tried.

No block may work on all accounts, so the record starts at an account's first entry under version 4. From zero, a restored wallet would
match at once, and pay again what it had paid under version 3. So it starts as the count and running hash of all entries so far. That takes no
hashing, and an account that has no record yet reads as having that start. It must start at a *received* entry too, or strangers would go on
moving it.

## What a wallet lacks

A restored wallet that was given a late `--since` paid again, since only the chain knows what another copy has sent.

| Option | Against it |
|---|---|
| Never start later than the wallet's own record | The commonest backup is from before the first payment, and has no record |
| Trust `--since` only for heights before version 4 | A payment just before the activation is made twice |
| An option that makes `--since` binding | It ends up in scripts, which the restored copy runs too |
| **Search the whole record, or refuse. `account forget` starts a new one** | A wallet whose old entries every node has pruned needs that step once |

A wallet fetches the missing orders from a route that lists only those, by one more key in the node's index. The proved hash checks the list, but
not its heights. A search used to drop what lay above its last height, so a node could have hidden an order by dating it later. It now keeps them.

One validator settled a million payments to each of two accounts, on a busy machine. Each figure is one run of `keyturn transfer --reference`.

| The payment | Release 0.2 | All bodies kept | Pruning | Pruning, with an archive |
|---|---|---|---|---|
| Of a new account | 0.26 s | 0.56 s | 0.23 s | 0.13 s |
| The first after the million | 7.8 s | 0.50 s | 0.19 s | 0.15 s |
| A repeat by a copy that lacks one old order | 8.3 s | 0.26 s | refused | 55 s |

The archive's index has no key for senders, so the last figure reads the whole statement.

**What went wrong.** A quick second payment reads a short statement, which saves a certificate. Across the activation that carried the cache past
the start of the sent record before any hash of it was saved, and pruning nodes could then never serve that wallet. A golden file showed it.

## Long orders

A window of a day would hold 10 GB of references. So a long order is tied to the sender's record instead.

**The first design named the count of sent orders, and could pay twice.** A file of 512 payments is two bulks, which name the counts `c` and
`c + 256`. Suppose the first is never sent, and the second half of the file is paid some other way. The count is then `c + 256`. One window
later the references are free, and anyone can send the second bulk. A count says how many orders came before, and the signer needs to say which.

So a long order names the running hash. The signer must then be able to compute the hash that the bulk before will leave, so **a link holds
no height**, although the first design had each link name the height before. Heights would have let a wallet read backwards to a date. Without
them it reads forwards from its own record, or reads the statement as it always could. A link does hold the outcome, which a wallet needs. The
signer expects `Settled`, so a rejected payment stops the rest of a file.

A long bulk is taken whole or not at all when a block is nearly full. Otherwise a busy block would void a day's signatures.

The mark of a long order stands where its action starts. The highest bit of `last_valid` would have saved a byte, but older builds decode such
an order and drop it, so the two builds would have read one batch in two ways.

Its life is 512 windows, which by default is three and a half days and so spans a weekend. A look-up has to search all of it.

## Joint accounts

| Option | Against it |
|---|---|
| Threshold signatures | ML-DSA has no standard one, and tokens have none |
| Store the holders' fingerprints, and send keys with signatures | 2 KB more for each lattice signer in every payment, and a bad key is found only when it is needed |
| **Store all keys, up to 16,384 bytes** | An account's keys may take 3.6 times what they could, so the default 2²⁴ accounts could take 275 GB |

The bound admits eight hybrid holders. The account's suite is its weakest holder's, so the ratchet, closing and the freeze needed no new rule.

## Short messages

| Option | Against it |
|---|---|
| From version 4, sign every long statement by its hash | What was signed before the activation becomes invalid at it |
| Try both messages | A bad signature costs twice as much |
| **A second form, one byte longer** | The signer has to choose |

The second form is that of a joint account with one holder, so there is one rule for both. Votes never take it: a signer's guard must see
what it signs. The digest names its kind, since a signer would otherwise sign transfers blind.

## A forger's veto

A forger of Ed25519 could register the classical half of someone's new keys, which were then refused as used.

| Option | Against it |
|---|---|
| Reserve keys when they are proposed | The forger sees them before the proposal commits. A grant names only a fingerprint |
| Refuse to register a classical key in a hybrid era | It ends rotation of those keys, and a late member must still register one |
| **Let classical keys repeat beside a stronger scheme** | The chain no longer stops an operator from going back to a retired Ed25519 key |

Every signature of such a committee needs the stronger half, which stays unique, and the ratchet never leads back to a classical suite.

`key register` had relied on that refusal, and brought a retired key back. It now makes a new one.

## Weights

A change must move less than a third of the weight, so a total of 3 could never change. A move of 1 is now always allowed, and no change may
lower the total to less than 4. A total of 1 or 2 may still rise, or those networks would stay stuck.

## What a second reading found

A reading of the text and the code by another model found no fault in the ledger's rules, and five in those for clients. Each could end in a second payment.

| Wrong guess | Now |
|---|---|
| A rival's receipt ends a long order, as it does a short one | It proves nothing, since the order outlives the hold |
| The drafter is the payer, so its word that a row is unpaid will do | It may be the holder whom the account must not trust. A wallet refuses references that it has approved before |
| A wallet's record needs no lower end | A restored wallet could have begun at the tip, and matched with nothing |
| An id tells which payment it is | A long one also covers `after` |
| An order that is out of turn is void | It may be ahead in a row that is still live |

That left a holder who had not signed the first time. `payment sign` now has nodes prove the draft, if any are named. A draft could instead carry
every order that leads to its `after`, which an offline holder could check. But it would grow with the account's history, and pruning nodes
cannot supply it. So an offline holder is still told that it trusts the drafter.
