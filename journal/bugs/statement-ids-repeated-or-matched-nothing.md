# Statements had ids that repeated, or matched nothing

**Found by** a tester of public reports and samples.

**How it showed.** Three payments of one block reached the inbox as three camt.053 with one `Stmt/Id`, so an importer that drops repeats would book one. The debit and the return of a transfer with no UETR had only a hash that its bank had never been told.

**Cause.** A statement took its id from its heights alone. The report on a pacs.008 left out `ClrSysRef`, which all other reports have.

**Fix.** A statement in the inbox has the inbox's id. Every report has `ClrSysRef`, which adds 60 bytes to a transaction. The original's ids are not added to a delivered return, since that would change its commitment.

**Tests.** `payments_of_one_block_reach_the_inbox_as_statements_with_their_own_ids` and `a_transfer_with_no_uetr_has_one_reference_in_its_report_its_debit_and_its_return`.
