# A new draft of a declined hold succeeded, and reserved nothing

**Found by** a tester of clients, who repeated a joint account's hold after its receiver had declined it. The draft was empty, and each step exited with 0.

**Cause.** The forecast took a reservation for a settled row, and never asked how the hold had ended. The report of a withdrawal likewise listed a paid hold as `held`.

**Fix.** Both ask for the end. A hold that was declined or has expired stops the draft with `rejected`.

**Cost.** The draft fails with `pruned` if the hold has ended and the nodes lack its blocks.

**Test.** `a_new_draft_and_a_withdrawal_go_by_the_end_of_a_hold`.
