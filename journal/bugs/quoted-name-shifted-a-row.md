# A quoted name after a space shifted its row

**Found by** a tester of files of payments.

**How it showed.** `ID, 500, "Meier, Hans", PAY-2027-01, ` was paid under the reference `Hans"`, so the next month's row was taken for paid. Two other files were paid both before and after a spreadsheet split their reference:
one with a column named `Name, Vorname`, and one whose last cell was ` ""`.

**Cause.** The reader takes a quote after a space for text, and splits at the comma inside. The check for splits did not split the header, and took ` ""` for a full cell.

**Fix.** `pay` and `payment draft` refuse a row in which such a quotation is split before the amount or the reference. The check counts the pieces of later columns' names as room, and empty quotes as empty.
Reading the quotes as meant would change the reference of a row that an earlier release has paid, and pay it again. So the message too advises a change only if no run has paid the row.

**Cost.** Those rows are refused. A begun file is finished from its results.

**Test.** `a_split_inside_quotes_or_into_a_split_name_or_empty_quotes_is_noticed`.
