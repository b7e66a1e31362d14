# Version 6 refused an atomic bulk that it could execute

**Found by** a tester who checked a record of clients.

**How it showed.** A program that signs for itself got `malformed` for an atomic bulk whose first member was dated, and a later one lasting.

**Cause.** Nodes refuse such a bulk since [version 5 counts it wrongly](block-that-no-node-could-replay.md). Version 6 counts it rightly, but the refusal did not ask for the version.

**Fix.** Admission counts a bulk if any member is lasting, as a block of version 6 does, and keeps the refusal for earlier versions. No block's verdict changes.

**Test.** `from_version_6_admission_takes_dated_members_before_lasting_ones`.
