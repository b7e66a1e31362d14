# A moved bank paid its resends again

**Found by** a reading of the manual, and shown by a tester of the known issues.

**How it showed.** After `member add --move`, the same pacs.008 from the new account got `ACSC`, and the paid bank had the money twice.

**Cause.** The chain keeps references for each account, and the gateway asked only about its own.

**Fix.** The paying gateway reads the logs of its agents' former accounts before it sends, and answers 409 if one has the reference. A closed network refuses that read. So the paid bank's gateway asks for the end of the same pledge from each former account, which it may see as a party, and declines a resend.
The former account's gateway sends nothing more in that name, and its open transfers cannot be accepted. So the two accounts' holds never race.

That alone would leave a wrong answer: a resend that expires or lacks funds would get a final `RJCT`, and its paid customer a refund. So while a former account is hidden, only the paid bank's own decline is a `RJCT`. A bank with no message key cannot check, so a payment to it gets 400. `member forget` ends both.

**Not done.** To refuse without the former account's pass would stop a bank for good that has moved since its keys were lost. To let the new account read the old one's log would let an issuer read any bank by moving its agent.

**Cost.** A moved bank's message waits for one read of each account's log, and each answer to it for one look-up.

**Still open.** In a closed network, a paid bank whose gateway runs 0.5.0 makes no check. A direct payment that the former account has sent, and that has no outcome yet when its resend is checked, is paid twice.

**Tests.** `a_moved_bank_finds_its_former_accounts_transactions_in_an_open_network`, `the_paid_bank_declines_a_moved_banks_resend_in_a_closed_network`, `a_transfer_that_is_open_at_a_move_is_paid_only_by_its_resend`
and `a_moved_bank_rejects_or_pays_nothing_that_no_bank_can_check_until_its_past_is_forgotten`.
