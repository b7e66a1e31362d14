# Rows were dropped, or paid against their columns, and a list was half paid

**Found by** testers of wallets and of the Python client.

**How it showed.**
- A header with no line end was joined to a body. The first row became part of the header, and `pay` reported "2 of 2 settled". With the line ends of EBCDIC it was "0 of 0".
- Rows with `ValueDate` 2099 or `CurrencyCode` JPY were paid at once, though `value_date` was refused.
- One node replayed a true balance that was 9 s old. Python's `pay_many` paid five rows of nine, and the other four references were rejected for good.

**Cause.** The reader looked for rows above the header and inside quotes, but not in the header itself. Columns' names were compared with their underscores. `pay_many` took the balance from
the first node, and asked all nodes only if it was too low.

**Fix.** A header is refused if it holds an id, or a number while no row is as wide as it. Names are compared by their letters and digits, and words such as `currency` count anywhere in a name.
`pay_many` takes the newest state of all nodes, and none below the wallet's own last order.

**Tests.** `no_row_is_swallowed_or_passed_over`, `a_column_that_changes_the_meaning_of_a_row_is_refused`, and Python's `test_an_old_balance_gets_no_list_half_paid`.

**Cost.** `pay_many` waits for each named node's height once, so a silent node costs it some seconds.
