# A file of results paid a row again that release 0.1 had paid with a padded reference

**Found by** a tester of wallets. Python 0.1 hashed `"INV-1001    "` with its spaces. `pay` found that payment, but wrote the text trimmed into `--results`, and paying that file paid it again.

**Cause.** A search tries the text as it is given and four common paddings. The results had neither the padding nor its hash.

**Fix.** They have the column `former_hex`, with the hash of the text as it was given, and `pay` and `payment draft` search for that too. Writing the spaces would not do, since a spreadsheet may trim them.

**Test.** `a_file_of_results_keeps_what_finds_a_padded_reference`.

**Left, with no fix.** Whoever trims such a text, or pays the results of an earlier release, gives the client no trace of the padding. There is no end of paddings, and the chain has only a hash.
`known_limit_a_trimmed_reference_finds_what_release_0_1_paid_with_any_padding` shows it.

**Two leads of the same tester** proved true. `payment submit` sent a signed bulk although a row had just been paid under a former spelling, which does not hold the row's own reference. It now refuses that, as Python did.
And `pay` refused results of release 0.1 with UUIDs, whose `reference_hex` is a former spelling's. Tests: `a_signed_bulk_is_not_sent_once_a_row_is_paid_under_a_former_spelling` and `results_of_release_0_1_with_a_uuid_are_read_back`.
