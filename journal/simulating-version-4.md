# Simulating protocol version 4

**Problem.** The seeds ran version 4 as the newest, but their clients used nothing of it, and no seed ran version 3 any more.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| A wallet that knows only its record and a proof | Clients that ask the judge what is paid | Only then can a wrong rule end in a second payment. With the judge's checks of sent records turned off, and long orders never void, seed 11 paid an invoice at heights 75 and 110 |
| One account is left mostly to that wallet | Long orders from every account | Any other order voids one, and an ordinary account sends every few blocks |
| The judge computes each sent record, id and digest | Waiting for a second payment | A record that starts at zero misleads only a wallet with no backup, and only until the account's next order. With those checks off, a few minutes of seeds showed no second payment. With them, seed 0 fails |
| The thief has true secrets of one holder too few | Only the forger attacks | The forger works in half of the runs, and late in those |
| Stories with signatures of full length check the limits of size | Seeds | A stand-in's signature has at most 19 bytes, so no policy is too long |
| The new draws have their own stream | The run's stream | A seed keeps its network and its liars |

The wallet follows the specification with code of the simulator's. The real clients need HTTP and files, so the one planted bug of a wallet is
caught by a test of the command line.

## Wrong guesses

- *That the old mix of goals would do.* In 120 seeds the forger met no frozen joint account, and no new keys in the hybrid era. Runs with a
  forger of Ed25519 now often freeze where they would have closed, and some replace a validator's keys. A thousand seeds then had 376 and 14 such attacks.
- *That the wallet should sign at a steady rate.* Most rows were voided by the next, or named a stale hash: 2.6 long orders a seed got an outcome. It now
  mostly waits while a row has its turn, and is shown fewer stale proofs, which gives 7.6.
- *That garbage could pass over joint accounts.* A liar's batch of forgeries ended at the first one that it drew.

## What it found

Nothing in the product. Each of the 19 planted bugs that seeds are to catch failed one of the seeds 0 to 12.
