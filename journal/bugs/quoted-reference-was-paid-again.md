# The remedy for a quoted reference paid its row twice

**Found by** a tester of files of payments, before the release.

**How it showed.** An earlier release ran the row `ID, 500, "INV-1"`. [A fix](resaved-file-was-paid-twice.md) then refused that row, and the changelog said to remove the space.
That paid again if the first order was still in flight, came from the Python client of 0.1, or had a space or a quote inside its quotes.

**Cause.** The refusal forced a change of the reference. The search covered one former spelling, and only once it had settled.

**Fix.** The refusal is undone for a reference that is wholly between quotes, unless a spreadsheet would also change what is inside. So an unchanged file keeps its reference, which the chain holds.
Both clients also search for the three other spellings. The messages and the changelog advise a change to a row only if no run has paid it.

**Cost.** One more hash for a padded reference, and one on networks that 0.1 knows.

**Tests.** `a_quoted_cell_after_a_space_keeps_its_reference_and_is_found_without_the_space`, and Python's `test_a_reference_finds_what_was_paid_with_a_space_and_quotes`.

**Left.** To the chain, `"A"` and `A` are two references. If the quotes are dropped while the first order is open, both can settle. No search sees an order that is still on its way.

**Expected to fail:** `known_limit_an_open_order_under_a_quoted_reference_holds_back_the_bare_one`.

**Later.** [One rule for files of payments](../payment-files.md) replaced these guards, and ended their known limits.
