# A split cell changed an amount, or a reference with no trace

**Found by** a tester of files of payments, with LibreOffice 7.4.

**How it showed.** `ID,INV 1001;1002,500` was saved as `ID,INV 1001,1002,500`, which paid 1002 more. A note `items 11;12` before the amount made it 12. `ID,500,INV-2;` lost its last separator and was paid again.

**Cause.** [The first check](resaved-file-was-paid-twice.md) assumed that a shift into `amount` always shows, and that a full last cell always leaves a trace.

**Fix.** The check covers the amount too, also with `reference_hex`. It splits the row as a spreadsheet would, and refuses it if the result could pass as another payment.

**Cost.** More files need a name for a last column of remarks.

**Test.** `a_split_that_pushes_a_number_into_the_amount_or_only_drops_a_separator_is_noticed`. It makes the changes itself, with no spreadsheet.

**Left.** As before, a saved form with no trace is a good file by itself.

**Later.** [One rule for files of payments](../payment-files.md) replaced these guards, and ended their known limits.
