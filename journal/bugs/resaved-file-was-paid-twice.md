# A file that LibreOffice had opened and saved was paid twice

**Found by** a tester of a treasury's tools, with LibreOffice 7.4.

**How it showed.** Both forms of each row were paid.

| Written | Saved | Cause |
|---|---|---|
| `ID, 500, "INV-1"` | `ID,500,INV-1` | A quote after a space is a letter to the CSV library, so the quotes were part of the reference |
| `ID,500,INV-2;INV-3` | `ID,500,INV-2,INV-3` | The spreadsheet split at every kind of separator, and a column with no name was skipped |
| `ID,500,CHF-1001` | `ID,500,CHF -1'001.00` | A negative sum was thought to be saved with a leading minus |

**Fix.** Of a row and its saved form, at least one is refused or found as paid, unless `reference_hex` shows any change.

- A reference may not start with a stray quote. One that is wholly between quotes passes, and [both clients search for that spelling](quoted-reference-was-paid-again.md).
- Where [a split can change the reference](split-cell-changed-an-amount.md), a row may have no value beyond the last named column. A row whose split would leave no such value is refused before it is split.
- A sum with a minus, a plus or brackets is refused, except in the form `CHF-1001`. So are the truth values of more languages, from memory, and 32 hex digits that read as a short number.

To allow only letters, digits and hyphens would be plainer, but it would refuse many files that earlier manuals allow and that cannot be paid twice.
To drop the quotes would let an earlier release pay the same file again.

**Cost.** One more hash for each reference that is searched. A payment under `"A"` counts as an attempt of `A`. Remarks in a last column with no name need a name, unless `reference` comes early.

**Tests.** Those of `wallets/resaved.rs`. They make the changes themselves, with no spreadsheet.

**Left.** A saved form with no trace is a good file by itself. It is paid again if an earlier release or `transfer` paid the first form, or if a file is saved twice with a change of its separator.

**Expected to fail:** `known_limit_a_reference_that_was_split_with_no_trace_finds_its_earlier_payment`.

**Later.** [One rule for files of payments](../payment-files.md) replaced these guards, and ended their known limits.
