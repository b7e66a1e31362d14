# The first version of pacs.008 was refused

**Found by** a tester of outside formats. The manual promised any version, and one of version 1 got "it is no pacs.008".

**Cause.** That version names its body `pacs.008.001.01`, and the reader knew only the later name.

**Fix.** It knows both. That version's other ways to identify a bank, `CmbndId` and `ClrSysMmbId/Id`, are refused by name, since no schema of it was at hand to check a reader against.

**Test.** `the_first_version_is_read`.
