# The batch verifier for transfers

**Problem.** Every validator checks every transfer's signature. At 30,000 transfers/s on one core, a
transfer may cost 33 µs in all, and the first `keyturn-lab bench ledger` spent about 21 on Ed25519.

**Options.** `ed25519-zebra` (commit `bf7cfd2`) and `commonware-cryptography-curve25519` (commit `ac445b2`).
Both follow ZIP-215. All figures are from an AMD EPYC with AVX-512 IFMA that other builds and tests kept at a
load of 100 or more on 32 cores, so compare within a row only. A rare calm run was about twice as fast.

The libraries alone, in µs a signature, best of five, with senders drawn by Zipf from a million:

| Signatures a batch | 1 | 4 | 16 | 128 | 1,500 | 4,096 | 15,000 |
|---|---|---|---|---|---|---|---|
| zebra, IFMA backend | 31 | 23 | 19 | 16 | 14 | 13 | 13 |
| Commonware, IFMA | 24 | 36 | 14 | 9.2 | 5.9 | 5.0 | 4.6 |
| zebra, AVX2 backend | 52 | 34 | 29 | 33 | 25 | 23 | 24 |
| Commonware, portable | 65 | 71 | 47 | 43 | 34 | 32 | 26 |

The whole of screening (`screen_us`), on one thread with a million accounts:

| Transfers a block | zebra | Commonware |
|---|---|---|
| 1,500 | 23.7 | 11.9 |
| 15,000 | 29.5 | 9.3 |
| 15,000, the calmest pair of runs | 20.3 | 5.6 |

**Choice.** Commonware takes batches of eight or more where the processor has IFMA, and zebra takes all the
rest. Commonware calls its code alpha, so its version is pinned, and it can only accept a whole batch: every
refusal is zebra's. A test gives both the same small-order, mixed-order and non-canonical points and
unreduced scalars. It costs about a hundred more crates to build. It detects the processor by itself, so
its batches do not need the flag for zebra's IFMA backend, which `cargo install` from a git URL does not read.

Transfers are verified in runs of up to 8,192, across lanes. A run that fails is checked again in groups of
64, and only a failed group one by one. A hundred forgeries in one lane raised screening from 9.3 to 17.1 µs.
Identical copies in one call are verified once.

**Keeping it from verifiers.** At first the library sat inside `crypto`, behind the one path that checks every signature. So it
could by itself accept a certificate, on some processors only, and every light client and audit linked it. Dropping it would
have tripled a node's cost of a transfer. It now lies in `accelerator`, which only a node links and installs, and only checks that
ask for it by name reach it. A Cargo feature was the other option, but features are unified over a workspace, so the `keyturn`
binary's audit would have had it on. Its SHA-256 of many messages, which had gone unnoticed in `hash.rs`, moved with it.

**Wrong guesses.** The plan was to keep one library. But without IFMA the winner loses by a third, and a test
machine turned out to have only AVX2, so zebra's batches came back. Such a machine gains nothing here. ARM was
not measured, and uses zebra.
