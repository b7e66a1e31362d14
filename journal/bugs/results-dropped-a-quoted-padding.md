# A reference with a space inside its quotes was paid twice

**Found by** a tester of files of payments, before the release.

**How it showed.** The row `ID,500, "INV-1 "` was paid, and its saved form was rightly found as paid. The results of that second run paid it again. With another space after the quotes, the saved form itself paid again.

**Cause.** [A fix](quoted-reference-was-paid-again.md) added a second former spelling that needs the padding. Results trim the reference, and `former_hex` kept only the first. And once the quotes are gone, nothing shows which spaces were inside.

**Fix.** `former_hex` holds both hashes, joined by `_`. A reference with padding both inside and after its quotes is refused. The message advises a change only if no run has paid the row.

**Cost.** That refusal, and 33 bytes for each padded row of results. If an earlier release paid such a row, its saved form is among those that [leave no trace](resaved-file-was-paid-twice.md).

**Tests.** `the_results_of_a_row_that_was_found_with_quotes_and_padding_pay_nothing` and `a_reference_with_spaces_inside_and_after_its_quotes_is_paid_once`.
