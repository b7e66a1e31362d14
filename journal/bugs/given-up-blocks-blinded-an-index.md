# After blocks were given up, a gateway paid a dated retry twice

**Found by** a tester of clients. Operators gave up 200 blocks, and the gateways restarted with their state directories. A new dated payment and its retry with another `created` both settled, and the receiver called a new payment unpaid.

**Cause.** An index whose mark was at or above the newest block counted as current, so it read nothing until the chain had passed that height. Once it had, nodes answered `pruned` for a page from the mark's hash, and the index skipped ahead as if over pruned blocks.

**Fix.** A stored mark that is still ahead after all nodes were asked twice is set back. If the account's hash is the same, the mark moves to the newest block. Otherwise the statement is read again from its start.
The same happens if a node proves another hash at the mark. Python's index has both rules. At first it applied them once in a process, so a client that ran through the event paid twice. It now also applies them before it moves its mark with no page. [The index of received payments](../silence-is-no-proof.md) already used no mark that was not proved.

A dated account's index keeps all its references meanwhile. Discarding it would be exact, but old state from the only node that answers could then cost it references that nodes have pruned.
If the start of the statement is pruned, the index stays as it is and payments stop, unless the user gives `--allow-pruned-references`.

**Cost.** A reference whose payment was undone stays used at that machine, so it is paid again only with its first `created`. A Python process reads one more page if the account has new entries.

**Left.** If the new chain has passed the mark and nodes have pruned that height too, nothing shows the other history. The index then takes only the later pruned blocks for a hole.
Keeping the references was a wrong choice in one case: an undone `created` still passes for a true repeat, though another machine may have paid that reference since. And a node that only lags can set the mark back. Both have a script in `tests/scenarios/banks`.

**Tests.** `an_index_that_is_ahead_of_the_chain_misses_no_new_payment`, `an_index_that_the_new_blocks_have_passed_misses_no_payment_of_another_copy`, and Python's `test_an_index_of_blocks_that_were_given_up_misses_no_payment`.
