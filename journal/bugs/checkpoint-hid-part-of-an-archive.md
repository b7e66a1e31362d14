# A checkpoint hid a part of an archive from its reader

**Found by** a tester of archives, and one who followed its lead.

**How it showed.** After two exports within one epoch, an audit with a checkpoint between them called the first export's bodies missing. And with a hole after that epoch, the audit passed as a shorter history.

**Cause.** `Catalog::follow` took every run without the trusted block for another history, and every later epoch that did not link up as that history's.

**Fix.** It keeps each shorter run that agrees, and drops later epochs only if the archive really holds two histories.

**Test.** `a_checkpoint_hides_neither_a_hole_nor_an_earlier_export`.
