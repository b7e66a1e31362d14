# In a closed network that prunes, `pay` could not finish a file

**Found by** a tester of clients. A quiet bank's last entry before a file was pruned, as for a monthly payroll. Each later run of the partly paid file failed with `not_permitted`, and named no remedy.

**Cause.** [The check for edited rows](first-run-was-forgotten.md) reads the statement from the file's first outcome. A page needs the account's running hash before it, or else its earlier entries. If those were pruned, the check read whole blocks, which a closed network shows to no account.

**Fix.** In a closed network each run notes the account's verified hash before it pays, and a later run reads the statement from there. A machine with no such note stops with `pruned`, and names `--allow-duplicates`.

We first meant to put the hash into the notes of a file's rows. Those are removed when a run ends, so they would not serve a file that gains rows later. The machine keeps an account's last 256 hashes instead.

**Cost.** One empty file for each run. The check also covers the 20 blocks before the first outcome. If the note is from among those, it has only the node's word that they had no entry before the note.

**Test.** `a_quiet_account_checks_a_begun_file_from_this_machines_note_or_else_stops`.
