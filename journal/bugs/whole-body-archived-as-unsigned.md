# A whole body was archived as unsigned

**Found** when a test of real processes failed once, on a machine with a load of 300. A new node had archived two blocks in an `unsigned` object, though its only peer had all signatures.

**Wrong guess.** The node had caught up with lean bodies. But the load was of Ed25519 bulks, which never travel lean.

**Cause.** An upload first asks the disk for bodies with signatures, and then for any copy of the rest. A body that the node fetched between the two was stored as unsigned.
The node then showed a gap in signatures, and stored the body again. Nothing was lost.

**Fix.** The second pass takes only bodies that really lack their signatures. The story `a_body_that_arrives_during_an_upload_is_never_archived_as_unsigned` brings the bodies at each step of an upload, and failed at step 19 before.
