# A `transfer` was repeated past a note that its user could not read

**Found by** a tester of payers, by reading. A killed run by root left its note in a directory that the service's user may not list.

**Cause.** A directory that could not be read counted as empty.

**Fix.** If it exists, a `transfer` needs a `--reference`.

**Test.** `notes_that_cannot_be_read_are_not_taken_for_none`.
