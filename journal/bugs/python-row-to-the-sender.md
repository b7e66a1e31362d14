# `pay_many` half paid a list with a row to the sender itself

**Found by** a tester of clients.

**How it showed.** With a balance of 100, a row of 60 settled, and a row of 500 to the sender was rejected for good.

**Cause.** The check of the balance left such rows out, since they move nothing. The ledger wants them covered all the same.

**Fix.** The balance must cover the other rows and the largest such row. Drafts have the same check. A row of amount 0 is still sent: programs expect its rejection as a receipt, and it takes nothing from the others.

**Test.** `test_a_row_to_the_sender_itself_must_be_covered_too`.
