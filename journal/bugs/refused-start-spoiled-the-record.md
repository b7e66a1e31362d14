# A refused start tied the record to a signer

**Found by** a tester of operators' tools.

**How it showed.** An operator put `signer.json` into a home that still had key files. The node refused to start. With the file taken out again it was held back, though no signer had ever had its keys.

**Cause.** Opening the record wrote the signer into its label, and the refusal came later.

**Fix.** The refusals about a signer come before the record is opened.

**Test.** `a_start_that_is_refused_beside_key_files_does_not_tie_the_record_to_the_signer`.
