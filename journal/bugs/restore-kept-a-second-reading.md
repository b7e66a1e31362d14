# `restore` checked one reading of the headers, and kept another

**Found by** a tester of archives. A store gave the true headers once, and then a fork that was signed with retired keys. `restore` kept the forged epochs below the anchor, and the node was stuck until it was wiped again.

**Cause.** A first walk checked the anchor and kept nothing. A second fetched all again, and stored each epoch before it reached the anchor.

**Fix.** The first walk notes each epoch's last hash, and the second refuses any other before it stores the epoch.

**Cost.** 40 bytes of memory an epoch. If an export extends the epoch of the anchor between the two walks, `restore` fails and has to be run again.

**Test.** `a_history_against_the_anchor_is_refused_before_anything_is_kept`.
