# `pay` accepts only what it understands

**The problem.** Release 0.3 skipped any column that was not on a list of dangers, and refused any reference that was on a list of what spreadsheets change. Neither list had an end.
On real processes it paid rows under `Status = Cancelled`, `Währung = JPY` and a `date` two years ahead. It paid `52,50` as 52, and paid a row again as `#PAY-1` or `Okt 27`.
It also refused UTF-16, an accent in a name, and a value date of today.

| Option | Verdict |
|---|---|
| Longer lists | Each earlier fix did that, and the next language or export got past it |
| Skip rows that are marked, and warn of unknown columns | It needs the same lists, and a script reads no warning |
| Accept only the three columns | Every export needs an edit in a spreadsheet, which is what changes references |
| Refuse what is not understood | Chosen. The user vouches for a column once, by `--ignore-column` |

## Reading

- **Every row has the header's cells.** That replaced a second pass over the file, which gathered eight statistics to guess which cell a short row lacked.
- **A split amount** then hides only in a row that also leaves out a cell, and it leaves a number beside the amount. Only a total from outside the file settles that. A total row does not, since a spreadsheet may have summed the split cells.
- **A split amount in a row with no reference,** as `ID,53,50`, is just what a row with the reference 50 looks like. Both need the total, up to the three digits of cents or thousands. Longer numbers pass, or every file of invoice numbers in that order of columns would stop.
- **A unit after a split amount** was first taken to have at most three letters, so `54,50 Euro` was paid as 54.
- **Decoding** is one call of `encoding_rs`, which follows a byte order mark and turns other bytes into U+FFFD. A cell that is parsed refuses that character, so no code page is guessed.
- **Dates** are read by `jiff` in every order of day, month and year, and the latest reading counts. They were in UTC, which refuses today's date in Sydney's morning and pays tomorrow's in New York's evening.
  `%y` reads 99 as 1999, which has come, so two digits are put in this century.

## References

A spreadsheet rewrites each cell that it reads as a value, and the chain takes the new text for a new payment.

| Option | Verdict |
|---|---|
| Compare each file with earlier ones by receivers and amounts | Built, in 587 lines, and removed. Commit 922b7459 still has it |
| Give `00123` and `123` one reference | It changes the name of payments that were made, and does nothing for dates |
| Accept only shapes that no spreadsheet changes | No shape tells `INV-27` from `OKT-27`. Asking for capitals would refuse the saved `Okt 27`, but also every `row-17` |
| Refuse the months of all 336 locales of glibc | `Pay` and `Fee` are among them |
| Refuse what reads as a value, with the months of 37 languages from a library | Chosen. It needs no state, so it holds on every machine and at any date |

A row is paid twice only if both its text and the saved form pass. An unknown month is mostly saved in digits, which are refused, so the list of languages is not the only guard.
The rule refuses saved forms too, and that protects the files which release 0.3 paid under `OKT-27`. Their results still finish them.

LibreOffice opened 643 accepted references under 18 locales, with its detection of special numbers on, and saved them with American settings. It changed some, such as `R-27` and the Czech month `I-27`, and each saved form was refused. Excel was not tried.

**Separators.** A reference with one was first refused only where a split would leave no trace. But the trace of `INV-1;INV-2` was a column with no name, which the error advised to ignore, and a last cell `BILL-7;` leaves none. Both were paid twice.
Now such a reference needs `reference_hex`, and no option ignores that column. Release 0.3 paid `BILL-7;` as it stood, so a file's `BILL-7` is also searched for with up to four commas or semicolons after it, unless another row has that text.
The chain holds only hashes, so each longer run would cost another look-up for every row. A network that began with version 5 now asks for no former spelling at all.

**Why the comparison failed.** It seemed to need no knowledge of spreadsheets. But a respelled file and next month's file differ in nothing that it saw, so it had to guess.

- Equal files counted as one for 20 days. That stopped every weekly payroll, and paid a respelled file on the 21st day.
- A file is opened in order to edit it, and one added row had all the others paid again.
- It needed a copy of each file, in two directories. Those missed other machines' files, so it also read the statement, which has no borders between files. Twenty equal payments in a row then counted as a file.

One case needs no guess, and is kept in 60 lines with no state: the file is partly paid, and the run that paid it also paid an open row's receiver and amount. Orders of one run are known by their last valid height.

**The size.** The first design was meant to leave less code than release 0.3 had, and so was this one. Without tests, `pay` with its reader has 2,225 lines, against 1,666 then.
A search for dead or repeated logic removed 29. Dates, duplicates, memos, creation times and atomic files are new, and the lists of months and currencies stayed, for the reasons above.

The tests are in `crates/payments/src/csv/tests.rs` and the command line's `wallets/duplicates.rs`. The fuzz target `tables` runs the whole reader.
