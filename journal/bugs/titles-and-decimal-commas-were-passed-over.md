# A file was paid against its title, and an amount's tail became a reference

**Found by** a reader of the manual, which stated both. `Execution date,2099-12-31` above the header was skipped. The row `ID,53,5000` paid 53 under the reference 5000.

**Cause.** The reader skipped titles, and took only three digits for the tail of a number, though an asset may have 18 decimals.

**Fix.** Any title stops a file of payments unless `--ignore-titles` is given. Looking for dates and currencies in titles would miss other languages, and words such as "draft".
A number after the amount in a file with commas needs `--expect-total`, unless `reference_hex` confirms it.

**Cost.** Files with a harmless title, or with plain invoice numbers right after the amount, need an option. Their references stay the same.

**Since 0.5.0** only a title with a digit or a currency stops a file. Nearly every export has a title, so users learnt to give the option always, and it then guarded nothing.

**Tests.** `a_title_with_a_digit_or_a_currency_stops_the_file_until_it_is_ignored`, `a_number_beside_the_amount_needs_the_expected_total`.
