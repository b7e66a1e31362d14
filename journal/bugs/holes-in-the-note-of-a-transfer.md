# Three ways past the note of a transfer with no reference

**Found by** a tester of wallets.

**How it showed.** Each paid twice. The repeat of a killed `transfer` timed out in an outage, and advised a retry under a reference that it had just drawn. A run could not print its report, or was killed while printing,
and its repeat went through. And a read-only wallet repeated a killed payment.

**Cause.** The notes were read only once nodes had answered, and a run that was cut short named its reference even if it had sent nothing. The note was removed before the report was printed. A read-only wallet kept none, on purpose.

**Fix.** The notes are read first, and a run that sent nothing says so. The note is removed once the report is out. If the wallet cannot take it, the state directory does, and if neither can, nothing is sent.
A run with a reference now advises its text and not its hash, since only the text finds a former spelling.

**Cost.** With no writable place at all, a payment needs a `--reference`. A note in the state directory is lost with that directory, as in a container that is thrown away.

**Test.** `a_run_that_has_sent_nothing_names_no_reference_of_its_own_to_retry_with`, `a_transfer_whose_report_could_not_be_written_is_not_repeated` and `the_machine_notes_a_transfer_that_the_wallet_cannot`.
