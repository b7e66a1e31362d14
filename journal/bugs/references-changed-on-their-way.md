# A reference changed on its way, and was paid again

**Found by** a tester of wallets, with Gnumeric, and a tester of the Python client.

**How it showed.** A file was paid, saved by a spreadsheet and paid again. `="PAY-001"`, `'PAY-002`, `1234e05` and `true` had each become another text that was accepted too.
And `INV-1001` in a column of fixed width, which the Python client of release 0.1 had paid under the hash of the padded text, was due again in `Client.draft` and `keyturn pay`.

**Cause.** The test for texts that a spreadsheet changes passed anything with a letter. The CSV reader and `Client.draft` trimmed a reference before the search saw it.

**Fix.** Of a text and what a spreadsheet makes of it, at least one must be refused. So `table/spreadsheet.rs` also refuses the start of a formula, a leading `'`, exponents, truth values,
times of day, and what a failed formula is saved as. A row with `reference_hex` may have any reference, since the hex shows a change; for that reason it is now compared in every row.
References reach the search, and drafts, with their padding.

The old message advised a prefix for the reference. For a row that was paid already, that would have paid it again, so the message now tells the two cases apart.

**Tests.** `a_reference_that_changes_on_its_way_is_not_paid_again`, `texts_that_a_spreadsheet_changes_are_told_from_those_that_it_keeps`, and Python's
`test_a_draft_finds_what_was_paid_under_a_padded_reference`.

**Cost.** A file with such a reference needs `reference_hex`. Whoever gives a row of a results file a new reference must empty that cell.

**Left.** The test knows the months in English only, and truth values such as `wahr` in some European languages. A spreadsheet in another language may read `3-Okt` as a value.

A tester found that months such as `OKT-27` held in ten locales of LibreOffice. No fix was tried for months: a list of every language's words would never be whole, and to demand a prefix would refuse files that the manual allows.

**Expected to fail:** `known_limit_a_reference_that_a_german_spreadsheet_changes_is_not_paid_again`. It makes the change itself, with no spreadsheet.

**Later.** [One rule for files of payments](../payment-files.md) replaced these guards, and ended their known limits.
