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

A short order binds no history, so its draft carries one together with a proof of the account's state in a certified block. It must expire within a window of that block.
A payment that is made after the block then holds its reference for as long as the draft lives. [A draft with neither proof is not signed](bugs/offline-copy-signs-a-paid-row.md).

## An account whose orders are gone

No hash shows whether a reference is among orders that nobody has. Such an account pays only under references that cannot have been used. Holders cannot check
that a drafter drew one at random, so a draft derives it from `after`: a history that held it would have to hash to a value that it contains.
