# A clearing system's name was read as a country, and another bank was paid

**Found by** a tester of the public release. The member 0230 of `<Prtry>CHIPS</Prtry>` was taken for the Swiss bank with that number.

**Cause.** A look-up had two answers, an account or `CNOR`, and both are final. For a row with no clearing system neither was known, so the code guessed from the first two letters of the system's name. A wrong guess paid another bank, or rejected a listed one for good.

**Fix.** A look-up has a third answer, "unclear", which sends no order and gets 400. The guess is deleted.

| Option | Verdict |
|---|---|
| Guess only from `Cd`, whose codes do begin with a country | A country has several systems, such as `USABA` and `USPID`, or `CHBCC` and `CHSIC` |
| Refuse a row with no system at the start | A scheme whose messages name no system has nothing to write there |
| Refuse each id that a spreadsheet could rewrite, as files of payments do | The bank does not choose its member ids, and most are numbers |

Lost zeros show only where the system's length is known. Elsewhere they show when a message has the id with its zeros, and that is unclear too.

**Tests.** `directory.rs` in `keyturn-iso20022`, and `a_transaction_that_the_directory_leaves_open_is_paid_once_that_is_mended`.
