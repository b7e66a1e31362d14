# Old keys can forge a history, or take a laggard's seat

**Found by** a reading of the manual, which admitted both.

**How it shows.** Whoever holds the keys of a past quorum certifies other blocks from that height on. A verifier that knows only genesis accepts their receipts.
Before protocol version 3, whoever can forge the Ed25519 key of a validator that missed the migration registers a lattice key for it, and has its seat.

**No fix for the first.** The two histories share their genesis, and each keeps every rule. A verifier that refused the forged one would refuse it too where it is the only one.
Only knowledge from outside the history can part them, and that is a checkpoint or an anchor.

**No fix for the second, in those versions.** The forger's registration is just what the laggard's would be. Released nodes apply it, so a node that refused it would split from them, and change the verdicts of old blocks.
[Version 3](../version-3-governance.md) closes it with a window.

**Expected to fail:** `known_limit_a_verifier_with_no_anchor_refuses_a_forgers_receipt`, `only_from_version_3_a_forger_of_ed25519_cannot_take_a_laggards_seat`.
