# `key import` succeeded and stored nothing

**Found by** a tester of keys and signers.

**How it showed.** A running signer lost a key file. The operator imported a copy from a shell that had only the node's credential, saw success, and erased
the copy. The key was gone at the signer's next start.

**Cause.** The command skips a key that the store lists. For the node's credential, the signer lists what it has in memory, so the skip came before the
refusal. "Signs now" and "is stored" were one question in several places.

**Fix.** `KeyStore::list` and `stored_keyring` mean "is stored" under either credential, and only `keyring` includes memory. `key register`, `key claim` and
`genesis verify --home` use the former. The signer notices a loss up to three seconds late, so an import also demands the operator's credential, whose list
is read afresh. Changing the signer's answer was the other choice, but it would not have helped beside an older signer.

Two more places made the same mistake. An import counted a symbolic link to the imported file as the home's copy. And Python's `Wallet.add` went by the keys
that it had loaded, so a rekey gave the account keys whose file had gone since.

**Tests.** `no_command_takes_a_key_in_a_signers_memory_for_a_stored_one`, `a_link_to_the_imported_file_is_no_copy_of_it`, and
`test_a_rekey_stores_its_keys_again_if_their_files_have_gone`.

**Cost.** `Wallet.add` opens every key file again, which takes one key derivation for each under a passphrase.

**A signer's link.** The import also succeeded if the signer's own key file was a link to the imported one. Only the signer can see that, so it now shows a link in the key's name, and an import of that key is refused
(`a_signers_link_to_the_imported_file_is_no_copy_of_it`). Sending it every import would have had an older signer store each repeat as a further key. A signer of 0.4.0 shows no links, and nobody notices an import of the signer's very file.
