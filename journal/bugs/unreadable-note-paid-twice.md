# A `transfer` was paid twice past one note that its user could not open

**Found by** a tester of the clients' fixes. Root's killed run left a note of mode 0640 in a service's wallet. The service's repeat drew a new reference, and its advice named that one.

**Cause.** [The first fix](unreadable-notes-counted-as-none.md) covered only the directory. A note that could not be opened still counted as none.

**Fix.** A note counts as left unless its lock is seen to be held. Its name has the reference, so the advice is right.

**Cost.** Such a note also stops an equal payment with no reference while its own run goes on.

**Test.** `notes_that_cannot_be_read_are_not_taken_for_none`.
