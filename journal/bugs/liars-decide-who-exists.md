# Liars decided whether a receiver exists

**Found by** a tester of wallets.

**How it showed.** One node of four answered for a mistyped id with another account's record, and `pay` half paid the file. Four nodes that answered 404 hid a fifth that was honest and up.

**Cause.** The forecast took the first answer that knew the account, and checked neither its id nor its proof. A read gave up after four denials. Python had neither fault.

**Fix.** Up to 128 receivers are each proved. For more, every node is asked for its lists, and a receiver on which they differ is proved. So are all, in both clients, if any node does not answer. After four denials, a read asks all other nodes at once.

**Cost.** A small file may fetch one more certificate, and a large one asks each node for each list. While a named node is down, it takes a request for each receiver.

**Test.** `nodes_that_agree_on_a_long_list_do_not_speak_for_one_that_is_silent` in both clients, `no_node_passes_an_unknown_receiver_off_as_open` and `however_many_nodes_deny_a_receiver_the_one_that_knows_it_is_asked`.
