# A stranger's memo ran as a formula, stopped a booking, or split a line

**Found by** a tester of outside formats, with LibreOffice and PostgreSQL.

| Memo | Cause | Fix |
|---|---|---|
| `rent;=1+2`, or a zero byte before `=` | The writer of CSV looked only at a cell's first character | It marks a formula after any separator too, and replaces zero bytes. Quoting is not enough, since a spreadsheet that splits only at semicolons heeds no quote in the middle of its cell |
| A zero byte in JSON | PostgreSQL takes none, so the cursor never passed that payment | It shows as U+FFFD, beside `memo_hex` |
| U+0085 in a line of `account follow` | Python's `splitlines` ends a line there | It is escaped, as are U+2028 and U+2029 |

**Cost.** A cell such as `a, -5` gets a mark too. `pay` takes the marks off again when it reads results.

**Tests.** `no_way_to_split_a_cell_gives_a_formula_and_each_text_is_read_back`, `a_memo_shows_no_zero_byte`, `no_memo_ends_a_line`.
