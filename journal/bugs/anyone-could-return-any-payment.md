# The inbox believed anyone's return, and a message in another bank's name

**Found by** a tester of lying nodes and senders, and a tester of the known issues.

**How it showed.** A stranger's return of one cent, a second return, one of five times the amount, and one of no payment were all listed with no problem. So was a transfer that named another member as its sender.
The manual also said that a message with a `problem` expires, though an unreadable return has brought its money.

**Cause.** The receiver checked only that the reference derives from the quoted UETR. Only the sender's own gateway checked the sending agents.

**Fix.** The inbox proves the returned payment from the log or its receipt, and searches the statement for an earlier return if this is not the first attempt. It holds the sending agents of every kind to the register.
A message that fails either has a `problem`. It keeps its `xml`, since a node's silence or a later change of the register must not cost a bank its document. A new field for a warning would be ignored by the programs that banks already have.

**Cost.** Each listed return takes a look-up, one block after another. A reader that is far behind could so have timed out for ever, and a page now ends after ten seconds. A true one has a `problem` if nodes have pruned what would prove it. That is the payment's block, unless it was a credit transfer and the return is of all of it or quotes its amount, and for a later attempt the blocks since.

**What the fix broke.** A second tester found two faults in its searches. Each had five seconds, one block after another, so eight retried returns at a busy bank let the next credit transfer expire. And a search that met a paused node called a true return unpaid.
Now a page's searches share one second while a credit transfer waits. A page with a `problem` is listed twice, so that makes two. Otherwise they get eight seconds in which nodes answer. A failing node gives 503, a search that runs out gives "unchecked", and only a proof gives "unpaid".

**Still open.** A true return whose search runs out has that `problem`. An index of the returns that have come would end the searches. The paid bank's own program can send the second attempt and then the first, and both are listed as sound. To find that, every true return would search the statement.

**Tests.** `no_credit_transfer_expires_behind_the_searches_for_earlier_returns`, `a_return_of_a_dated_payment_waits_for_a_node_that_fails`,
`returns_whose_proofs_come_slowly_are_listed_in_several_pages`, `only_the_paid_banks_first_return_of_at_most_the_amount_is_listed_as_sound` and `a_transfer_in_another_banks_name_has_a_problem_and_cannot_be_accepted`.
