# A pass in a file reached too far

**Found by** a tester of lying nodes, and one of closed networks.

**How it showed.** Both clients sent the file to any server that answered 401, which could then read at the node that it names. And a pass that was written after `rekey --prepare` went on reading after the rekey.

**Cause.** A file's pass was sent whatever node asked. `pass new` signed with every key of the wallet.

**Fix.** Clients send it only to a URL that it names. `pass new` asks that node for the account's keys if the wallet has made further ones, and signs with those alone.

The first fix went by the wallet's note `prepared`. A second tester showed that wrong both ways: a backup keeps the note and wrote a dead pass, and a gateway's copy lacks it and wrote one that outlived the rekey.

**Cost.** A client must spell a node as the pass does, but for loopback. With no node, a wallet that has the note is refused. One without it signs with all its keys and warns, since offline wallets must still write passes. So a gateway's copy that reaches no node keeps the bug.

**Test.** `a_pass_in_a_file_goes_only_to_the_nodes_that_it_names`, in both languages, `a_pass_in_a_file_ends_with_a_rekey_that_was_prepared_before_it` and
`only_the_accounts_present_keys_sign_a_pass_whatever_a_copy_of_the_wallet_notes`.
