# The remedy for damage left the record's mark behind

**Found by** a tester of operators' tools.

**How it showed.** A handover and the signing record's last frame were both damaged. The node advised moving only `signing.record` into a new `data/`, and then voted in a stall.

**Cause.** Only `signing.mark` tells a damaged last frame from a torn write. The advice was older than that file, and than `signing.keys`.

**Fix.** The message and the manual say to move all `signing.*` files.

**Weighed and dropped.** Counting a record with no mark as lost. Earlier releases wrote none, and a power cut may take a new one, so intact disks would need an operator.

**Tests.** `a_node_names_the_damaged_file_in_its_status_until_a_peer_has_mended_it` checks the words, and `a_last_write_that_was_synced_does_not_pass_for_a_torn_one` what the mark does.
