# One search before every signature

The chain forgets a reference after a window, so paying once rests on the client's search. Callers, caches and drafters could each shorten that search, and an error
could skip it. Testers paid twice in a dozen ways. They had one cause, so there is one rule:

**A user's reference is signed only after the signer has seen that none of the account's orders has it.**

- `Tally::search_all` is that search. It returns an `Unused`, and the loop that signs takes its height from nothing else. The only other `Unused` comes from a `Drawn`,
  a random reference that serves once.
- `payment sign` needs a `Cleared`, which only its checks make.
- `since` is still accepted, and shortens only a look-up, or the search of `payment submit` on pruning nodes. Neither signs.

## Signing with no network

A long order takes effect only right after its `after`, which is a hash of all the account's earlier orders. So a draft that carries those orders proves itself, also if
`after` is a hash that is still to come. That costs about 115 bytes of the file for each order, and a reading of them all for each draft. Past 2^20 it is left out.

A short order binds no history. Three designs were weighed for a sole owner's short drafts:

| Design | Why not |
|---|---|
| Make every draft long | Two open drafts, or a draft beside a direct payment, would void each other, and on pruning nodes no offline owner could pay |
| Carry a certified statement | It needs every change of committee since genesis, at up to 0.6 MB each |
| Keep `--again` | An option that skips the check is the bug |

So a sole owner with no network and no history refuses every reference in its own `signed/` or `sent/`. What is left: a drafter can get a row signed by an offline *copy* of
a sole owner's wallet that never saw the first payment. `payment submit` does not send it, but the drafter can post it. The signer is told so, and `checked` is false. The test
`known_limit_an_offline_copy_of_a_sole_wallet_refuses_a_short_draft_of_a_paid_row` shows it.

## An account whose orders are gone

No hash shows whether a reference is among orders that nobody has. Such an account pays only under references that cannot have been used. Holders cannot check
that a drafter drew one at random, so a draft derives it from `after`: a history that held it would have to hash to a value that it contains.
