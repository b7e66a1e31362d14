# A file of results paid a row again that release 0.1 had paid with a padded reference

**Found by** a tester of wallets. Python 0.1 hashed `"INV-1001    "` with its spaces. `pay` found that payment, but wrote the text trimmed into `--results`, and paying that file paid it again.

**Cause.** A search tries the text as it is given and four common paddings. The results had neither the padding nor its hash.

**Fix.** They have the column `former_hex`, with the hash of the text as it was given, and `pay` and `payment draft` search for that too. Writing the spaces would not do, since a spreadsheet may trim them.

**Test.** `a_file_of_results_keeps_what_finds_a_padded_reference`.

**A trimmed reference** gives the client no trace of its padding, so both clients try those of columns: spaces after the text or before it, up to each width of at most 140. That is about 260 hashes for each row.
Python 0.1 refuses a committee above protocol version 2, so a network that began later skips this.

Keeping those hashes would take 5 GB for a million rows. So a file's are compared, as they are made, with the references of the account's early orders. Only the matches join the search.
"Early" ends a window after the first committee above version 2 that the client holds, since its anchor does not show the true activation. A single payment simply searches for all of its hashes.

| On a busy machine | Before | After |
|---|---|---|
| `pay --dry-run` of a million rows, with 5,000 early orders, in the optimized `dev` profile on 22 shared cores | 10 s of CPU, 44 s in all, 494 MB | 61 s of CPU, 48 s in all, 490 MB |
| Python's hashes for one row, over 10,000 rows | | 0.32 ms of CPU |
| Python's look-up for a single payment, in a record of 100,000 orders | 3 ms of CPU | 42 ms more |

Each figure is from one run. `a_trimmed_reference_finds_what_release_0_1_paid_from_a_column_of_any_width` and `test_old_history.py` are the tests.

**Left, with no fix.** There is no end of paddings, and the chain has only a hash. Spaces on both sides alone would be over 8,000 hashes for each row, and tabs come on top.
Without the padding, the hash of this invoice looks like the hash of last month's, with the same receiver and amount. Only trying the very text tells them apart, and a client can try only finitely many. The same holds for the separators that release 0.3 kept.
Stopping every row whose receiver once had its amount [was built and removed](../payment-files.md#references).
`known_limit_a_trimmed_reference_finds_what_release_0_1_paid_with_any_padding` shows it. A Rust program that passes `ReferenceText::former`, and not `Light::former`, does not search columns. [A later fix](former-spellings-paid-again.md) adds line ends, and has four times the hashes.

**Two leads of the same tester** proved true. `payment submit` sent a signed bulk although a row had just been paid under a former spelling, which does not hold the row's own reference. It now refuses that, as Python did.
And `pay` refused results of release 0.1 with UUIDs, whose `reference_hex` is a former spelling's. Tests: `a_signed_bulk_is_not_sent_once_a_row_is_paid_under_a_former_spelling` and `results_of_release_0_1_with_a_uuid_are_read_back`.
