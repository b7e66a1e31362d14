# `pay` accepts only what it understands

**The problem.** Release 0.3 skipped any column that was not on a list of dangers, and refused any reference that was on a list of what spreadsheets change. Neither list had an end.
On real processes it paid rows under `Status = Cancelled`, `Währung = JPY` and a `date` two years ahead. It paid `52,50` as 52, and paid a row again as `#PAY-1` or `Okt 27`.
It also refused UTF-16, an accent in a name, and a value date of today.

| Option | Verdict |
|---|---|
| Longer lists | Each earlier fix did that, and the next language or export got past it |
| Skip rows that are marked, and warn of unknown columns | It needs the same lists, and a script reads no warning |
| Accept only the three columns | Every export needs an edit in a spreadsheet, which is what changes references |
| Refuse what is not understood, and compare files by what they pay | Chosen. The user vouches for a column once, by `--ignore-column` |

## Reading

- **Every row has the header's cells.** That replaced a second pass over the file, which gathered eight statistics to guess which cell a short row lacked.
- **A split amount** then hides only in a row that also leaves out a cell, and it leaves a number beside the amount. Only a total from outside the file settles that. A total row does not, since a spreadsheet may have summed the split cells.
- **A split amount in a row with no reference** still passes, if the reference is the last column and follows the amount. That is the documented order, so the refusal would stop every file whose references are short numbers. `known_limit_a_split_amount_does_not_pass_for_a_missing_reference` shows it.
- **Decoding** is one call of `encoding_rs`, which follows a byte order mark and turns other bytes into U+FFFD. A cell that is parsed refuses that character, so no code page is guessed.
- **Dates** are read by `jiff` in every order of day, month and year, and the latest reading counts. They were in UTC, which refuses today's date in Sydney's morning and pays tomorrow's in New York's evening.
  `%y` reads 99 as 1999, which has come, so two digits are put in this century.

## Duplicates

[The rule](../docs/integrating.md#duplicates) looks at the effect of a changed reference, so it needs no knowledge of what changed it. Twenty days let a monthly payroll through.

| Where the earlier files come from | Verdict |
|---|---|
| The statement, on every run | It sees all machines. But it has no borders between files, lacks open drafts, is pruned, and has 5 billion entries in 20 days at 3,000 payments a second |
| Copies alone | They miss what earlier releases paid. Release 0.3 accepted `R-100` because it refused the saved form `(R100)`, and that refusal is gone |
| Copies, and the statement only on an account's first run | Built first. It missed all that another machine paid later |
| Copies, and a bounded part of the statement since the last run | Chosen. Each paid file is read back once |

With a debug build on a loaded machine, and one run each, a file of 200,000 rows was paid in 8 to 10 s. Its twin under other references was refused in 2.4 s from the copies, and in 2.9 s from the statement.

A copy is written before anything is signed, and also for a draft, so that an open order holds back its respelled twin. A file that has its own recent copy is compared only with the statement, so the same command finishes it unless its rows were paid in another way.

## What failed, and what it costs

- **It was meant to leave less code, and did not.** The guesses were about 400 lines. The stricter reader takes about as many, and the comparison adds about 430.
- **The first comparison with the statement asked that it hold the whole file.** That missed a file which an earlier release had only begun, so 20 payments in a row that all stand in the file count too. They first had to be a whole stretch, and one other payment nearby then hid them.
  With a bound of two, three single transfers stopped a file of 5,000 rows.
- **It then refused a file that release 0.1 had begun** under padded references, since it took those for references that the file lacks. All spellings that the search has found now count as the file's own.
- **The statement does not tell a `transfer` from a file.** For 20 days, a transfer stops a file that has only that receiver and amount.
- **Reading the statement only once paid a file twice.** A run of 40,000 rows was killed, and a second machine paid all of its respelled twin. The first machine then finished the original, since a file with its own copy was compared with nothing.
- **A whole match is too narrow for `00123`,** which release 0.3 refused outright. A file is opened in a spreadsheet in order to edit it, and one added row had all the others paid again.
  So equal numbers now count in any file and at any age. A match of most rows would cover other changes too, but it would stop nearly every weekly payroll, and so teach users to give `--allow-duplicates` always.
  Other changes of all references stay open: `known_limit_an_edited_file_is_found_though_all_references_changed`. After 20 days, nothing tells them from the next month's file.
- **Renaming a copy to give it a new time** failed runs that were reading it. It now gets a second name.
- **A unit after a split amount was taken to have at most three letters,** so `54,50 Euro` was paid as 54. A row `ID,53,50` under `to,amount,reference` is still paid as 53, since it is just what a row with the reference 50 looks like.

## Two machines at once

A run knows its own order by its last valid height, which it draws from a sixteenth of the window: 76 heights by default. Runs on one machine lock their draw, and those on two can draw the same.
An order has no other free field, and a memo would make it another payment. `paid_now` stays because scripts read it. `known_limit_of_two_machines_that_pay_one_file_at_once_only_one_has_paid_now` shows the case.

The tests are in `crates/payments/src/csv/tests.rs` and the command line's `wallets/duplicates.rs`. The fuzz target `tables` runs the whole reader.
