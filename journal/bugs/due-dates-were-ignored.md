# A row with a later `payment_date`, or another `sender_id`, was paid now

**Found by** a tester of banks' tools.

**Cause.** The lists of columns that change a row's meaning lacked these names.

**Fix.** A sender's column may end in `id`. Six more names of days are refused, unless the cell has a day such as 2027-01-31 that has begun in UTC. So an invoice's past `due_date` still passes.

**Test.** `a_row_for_a_later_day_or_with_the_id_of_another_sender_is_refused`.

**Left.** No list has every name in every language. Refusing all unknown columns would break the files that the manual allows.

A tester of wallets then showed that a due date which lost its last digit was read as an earlier day. A file that ends in such a cell now needs its line feed too.

Another found that later days passed under `due`, `due on`, `date of payment`, `scheduled` and `ReqdExctnDt`. Names with such words may also hold an amount or a remark, so they are refused only for a day that has not come.
There a day is known only in digits with a year of four, or as an ISO time. A bare `date` still passes, since it may be an invoice's or a period's. Refusing a later day in any column would also refuse an invoice's expiry, so it was not tried.

**Expected to fail:** `known_limit_a_row_for_a_later_day_is_refused_whatever_its_column_is_called`.

**Later.** [One rule for files of payments](../payment-files.md) replaced these guards, and ended their known limits.
