# One damaged key file kept a signer from starting

**Found by** a reader of the journal, who listed what earlier fixes had left.

**How it showed.** A signer that restarted beside a damaged file of an old or unused key exited, so its validator lost its vote though every key that it needed was whole.

**Cause.** The start read all files or none. A node reads them one by one.

**Fix.** A signer starts with the files that it can read. It knows no chain, so it cannot tell which are needed: its node reports a missing key if one was. Each unreadable file counts as a lost key, which raises the alert. With no readable file, as under a wrong passphrase, it still refuses to start.

**What nearly went wrong.** The start writes the fingerprints of its keys, and would have dropped that of the damaged file. A wrong key that was later put under that name would then have passed. The fingerprint is now kept while the file exists.

**Tests.** `a_signer_starts_beside_a_damaged_key_file_unless_it_can_read_none`, which was an expected failure, and `an_unreadable_key_file_counts_as_one_lost_key_and_keeps_no_other_out`.
