# A statement was called closed too early, and a camt.053 misled

**Found by** the testers of the gateway and of outside formats.

**How it showed.** The last part of a statement with no end was `closed`, and later had more entries. The debit and the credit of a payment to the account itself had one `AcctSvcrRef`. A local day's entries had the dates of UTC.

**Cause.** A period with no end counted as closed if it began at a height. The camt.053 wrote the order's id and UTC everywhere.

**Fix.** A period with no end is never closed. A credit whose order also has a debit gets the suffix `-C`, and a hold that comes back is marked as a reversal. Times have the offset of the zone that was asked for.

The first version gave the suffix to returned holds too. That was needless, since those have the id of the order that ended the hold.

**Tests.** `a_statement_with_no_end_is_open`, `a_statement_is_valid_and_books_only_what_moved`.
