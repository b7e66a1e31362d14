# A key file whose first read failed was never read again

**Found by** a tester of operators' tools.

**How it showed.** One `open` of a newly registered key failed with an I/O error. Ten epochs later the node still said `missing key`, while `key list` showed nothing wrong.

**Cause.** The node noted the file's stamp also when the read had failed, and read only files whose stamp had changed.

**Fix.** Such a file is tried again, after a pause that doubles from 0.2 to 10 s. A try at every look would spend a core on an encrypted file with the wrong passphrase.

**Test.** `a_file_whose_read_failed_is_tried_again_though_it_has_not_changed`.
