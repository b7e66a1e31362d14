# A read error that passed cost a node its only snapshot

**Found by** a tester of the archive's fixes. It came with [the fix for a bad sector under accounts' keys](damaged-key-stops-a-node.md).

**How it showed.** Two reads of a lone validator's genesis accounts failed. It stopped and advised a restart, which failed though the disk was well again.

**Cause.** A snapshot that could not be read was set aside for good, like one with a wrong checksum.

**Fix.** It is set aside as `*.unread.damaged`. Each start reads such a file, and gives it its name back if it can be read to the end. The load then checks it like any other.

**Weighed and dropped.** Keeping a node's only snapshot in use. After a lasting fault, a node with peers would then stop at the same key after each start.

**Cost.** A start reads such a file once more, up to any bad sector.

**Test.** `a_file_of_keys_that_could_not_be_read_is_taken_back_with_its_increment_once_it_can`.
