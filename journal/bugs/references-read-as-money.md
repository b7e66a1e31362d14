# A spreadsheet saved the reference R1001 as 1001

**Found by** a tester of wallets.

**How it showed.** Gnumeric in South Africa's locale reads `R1001` as a sum in rand, and saves the bare number. Both files were paid. `RM1002` and `1003kr` did the same in their locales.

**Cause.** Any letter counted as making a reference safe.

**Fix.** `pay` and `payment draft` refuse a number with a currency's sign before or after it, unless the row has `reference_hex`. `R-1001` passes, since its saved form has a minus and is refused.

Searching a bare number under every sign would have refused nobody. But with spaces and leading zeros that is thousands of hashes for each row, and it misses the case in which the saved file is paid first.

**Cost.** Files with references such as `R1001`, `P7` or `K12` need a prefix, or the column `reference_hex`.

**Test.** `texts_that_a_spreadsheet_changes_are_told_from_those_that_it_keeps`.

**Left.** The list of signs is written from memory, and only the tester's three were tried in a spreadsheet. The names of months are English only. Gnumeric saves German ones in a form that is refused.

**Later.** [One rule for files of payments](../payment-files.md) replaced these guards, and ended their known limits.
