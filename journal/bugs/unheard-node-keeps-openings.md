# A node that nobody heard kept openings for 30 s

A tester of the core found it. With all that one node sent delayed, an opening got `undecided` only after 31 s and 61 empty blocks, and the node stayed ready. A payment came back after five blocks.

Admission never handed back an opening, since a block has room for only so many. But a block that is full of openings already counts as having heard the node, so that exception is gone.

Test: `an_opening_that_reaches_no_block_is_handed_back_unless_blocks_are_full_of_openings`. It cost nothing.
