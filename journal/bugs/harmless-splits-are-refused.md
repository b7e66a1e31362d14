# `pay` refuses some rows that no split can harm

**Found by** a tester of files of payments, before the release.

**How it showed.** A file with semicolons and an empty last column is refused if `Smith, Jan` or `7,7%` stands just before the amount, or `Meier, Hans` and a date. 194854a accepts these.

**Cause.** [The check](split-cell-changed-an-amount.md) asks whether a split would push a number into `amount`. `may_be_saved_as_a_number` counts all text that a spreadsheet may change, so also months, dates and percentages.

**Left.** No fix was tried, since the find came minutes before the release. A looser check that is wrong pays another amount, while this refusal pays nothing.

**Expected to fail:** `known_limit_a_split_that_would_push_a_month_into_the_amount_is_no_risk`. Dates and percentages have no test of their own.

**Later.** [One rule for files of payments](../payment-files.md) replaced these guards, and ended their known limits.
