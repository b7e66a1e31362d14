# An interrupted `record send` lost the record

**Found by** a tester of the operator's tools. After Ctrl-C or a failed sync there was no file, the old record was void, and the chain stayed halted. A second send to one `--out` also replaced the first record.

**Cause.** The record must be void before the file is whole, and the command's memory then had the only copy.

**Fix.** The parcel is first stored in `signing.sent`, and the void record names its hash. A repeat with the same code writes it again. Any start of the old node ends that, since it could be resumed and vote. No output replaces a sent record.

**The other half,** which a tester of the core then showed. `record receive` renames the record before it writes the mark, and the new home's mark was a copy, which condemned the new record. Writing the new mark first would have let an old record that was restored in place pass for intact. So a first mark condemns only the old record. A repeat of a receive that took effect now succeeds.

**Tests.** `a_sent_record_can_be_sent_again_to_its_place_until_the_old_node_starts` and `a_receive_that_fails_at_any_sync_can_be_repeated`.
