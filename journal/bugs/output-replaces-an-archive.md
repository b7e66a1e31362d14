# An output option replaced an archive's objects

**Found by** a tester of the operator's tools. `checkpoint take --out` wrote over a home's `archive.id`, an archive's `.id`, and an object of bodies.

**Cause.** The guard on outputs knew wallets, homes and signers, but not archives. Its list of names lacked `archive.id`, and also a wallet's `unfinished/`.

**Fix.** Both names are listed. A directory with two of `genesis.json`, `.id` and `headers/` is an archive, and its own entries are refused. The owner's notes may still be written beside them.

**Test.** `an_archive_and_a_homes_note_of_it_are_refused_and_its_owners_notes_are_not`.
