# Commands replaced files that a signer needs

**Found by** testers of operators' tools and of wallets.

**How it showed.** A second `signer init --pkcs11` failed, but had drawn a new owner into `token.json`, so the signer no longer found its keys. Output options
replaced a signer's `signing.copy`, `signing.mark` and `fingerprints.json`, and a home's `stopped.json`. A tester of clients did the same to the record of a joint account's wallet, which was not known for a wallet since it has no keys.

**Cause.** `init` looked for one file only, and wrote with a replacing rename. Outputs were checked against a list of names that newer files had not joined.

**Fix.** `signer init` refuses before it writes if any file of a signer is there. `token.json` and `account.json` are created by a rename that replaces
nothing. No output may go anywhere in a signer's directory, so that list is gone. Wallets and homes keep theirs, completed, since users may keep files there.

**Tests.** `a_signer_that_lacks_its_credentials_is_not_made_anew`, `no_output_takes_a_name_that_a_signer_or_a_node_needs`,
`no_output_replaces_the_record_of_a_wallet_that_has_no_keys`.
