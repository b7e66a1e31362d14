# Three amounts that a comma split were paid short

**Found by** a tester of a treasury's tools, with typed rows that left out their last cell: `5,200` before a numeric reference, `52,5`, and `52,50` before a column with no name.

**Cause.** A split was accepted if the next column held only numbers, and a decimal part had to have two digits.

**Fix.** One digit counts too, and a column with no name is never one of numbers. A row is also refused if a number follows its numeric reference, in a column where other rows have none.
The first try refused a table of one validator's weight, so a lone row with one digit passes in a table with no ids, or if that digit is its reference.

**Cost.** A true file of one of these shapes, such as the lone row `ID,500,1,` under three names, needs another order of columns, or semicolons.

**Left.** If every row is split alike into a named column, the file is also a true one. Only `--expect-total` tells them apart. `known_limit_amounts_that_commas_split_alike_in_every_row_are_refused` is expected to fail.

**Test.** `an_amount_that_a_comma_splits_is_not_paid_short`.

**Later.** [One rule for files of payments](../payment-files.md) replaced these guards, and ended their known limits.
