# Three more cuts passed, and past dates were refused

**Found by** a tester of the clients' fixes.

| How it showed | Cause | Fix |
|---|---|---|
| `genesis build` took a balance that had lost three digits | [The first fix](cut-reference-paid-twice.md) covered only payments | The last balance needs its line feed |
| A row that was cut in its memo lost its `due_date`, and was paid early | Only cuts in required columns counted | So does a last row that may have lost a day, a sender, a unit or a reference's hex |
| `"PIPE 5"" lot 2"` was paid as `PIPE 5`, and then again | A last quote was taken for the closing one | Quotes do not excuse the line feed |
| A `due_date` of `12/31/2026` or `2026-12-31 00:00:00` was refused | Only one form of a day was read | ISO times pass, and so do numeric days with the year first or last. If either number can be the month, the later reading counts |

`date_due` and `from_wallet` have joined the columns that are checked.

**Cost.** More files need a last line feed.

**Left.** A day with no offset is in UTC.

**Tests.** `a_file_that_may_be_cut_in_a_reference_or_an_amount_is_refused`, `a_row_for_a_later_day_or_with_the_id_of_another_sender_is_refused`, and the first of `ceremony.rs`.
