# A settled long order got `out_of_turn` if its search failed

**Found by** a tester who checked a record of clients' requests, by reading. The API promises the receipt from any node that holds the block.

**Cause.** So that a node that prunes can say `out_of_turn`, that answer stood after any failure of the search: also while an index was being built, or an archive was busy.

**Fix.** It stands only if the search found nothing or met pruned blocks. Any other failure is the answer, and asks for a resend.

**Cost.** While its archive is out of reach, a node may answer `busy` to an order that is out of turn, as it does to one that has expired.

**Test.** `a_long_order_whose_search_failed_is_out_of_turn_only_if_the_node_lacks_its_block`.
