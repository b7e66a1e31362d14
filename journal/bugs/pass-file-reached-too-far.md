# A pass in a file reached too far

**Found by** a tester of lying nodes, and one of closed networks.

**How it showed.** Both clients sent the file to any server that answered 401, which could then read at the node that it names. And a pass that was written after `rekey --prepare` went on reading after the rekey.

**Cause.** A file's pass was sent whatever node asked. `pass new` signed with every key of the wallet.

**Fix.** Clients send it only to a URL that it names. `pass new` leaves the prepared keys out, and says so.

**Cost.** A client must spell a node as the pass does, but for loopback. A wallet from a backup that still notes the account's present keys as prepared first runs `account rekey --keys`, which sends nothing.

**Test.** `a_pass_in_a_file_goes_only_to_the_nodes_that_it_names`, in both languages, and `a_pass_in_a_file_ends_with_a_rekey_that_was_prepared_before_it`.
