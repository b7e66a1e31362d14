# The fault check split a line inside a memo

**Found by** a run of the fault check with seed 3544, whose driver crashed.

**Cause.** It read the file of `account follow` as text, and Python's `splitlines` also splits text at U+0085, which a memo held.

**Fix.** It splits the bytes, and decodes each line.

**Test.** `test_a_memo_with_a_unicode_line_break_stays_in_its_line`.
