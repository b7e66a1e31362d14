# A moved bank paid its resends again

**Found by** a reading of the manual, and shown by a tester of the known issues.

**How it showed.** After `member add --move`, the same pacs.008 from the new account got `ACSC`, and the paid bank had the money twice.

**Cause.** The chain keeps references for each account, and the gateway asked only about its own.

**Fix.** The paying gateway reads the logs of its agents' former accounts before it sends, and answers 409 if one has the reference. In a closed network it needs each one's pass, and refuses new transactions without.
The former account's gateway sends nothing more that names a moved agent, and its open transfers cannot be accepted.

**What failed.** The first fix needed no pass. The paid bank asked for the end of the same pledge from each former account, and declined a resend with `AM05`. A second tester got four wrong payments past that, since it saw only ended holds to its present account:
a rejected order, a direct payment, a payment to the paid bank's own former account, and a hold that was still open. The `AM05` also became a final `RJCT` of a paid transaction after `member forget`. Only the payer's log has every case, so that check is deleted.

That tester also moved one of a bank's two ids. Both accounts then paid a transaction that named both, since any one id made a sender. Now one moved id stops the former account.

**Not done.** To let the new account read the old one's log would let an issuer read any bank by moving its agent.

**Cost.** A moved bank's message waits for one read of each account's log. In a closed network, a bank that has lost its former keys pays only after `member forget`, and nothing checks its resends then. A former account cannot pass on the moved bank's payments until then either.

**Still open.** A gateway of 0.5.0 makes no check. An order that the former account has sent, and that has no outcome yet when its resend is checked, is missed. A direct payment is then paid twice, and a credit transfer gets a `RJCT` beside its resend's `ACSC`.

**Tests.** `a_moved_bank_finds_its_former_accounts_transactions_in_an_open_network`, `a_moved_bank_finds_its_former_accounts_transactions_by_its_pass_in_a_closed_network`, `a_transfer_that_is_open_at_a_move_is_paid_by_neither_account`,
`a_moved_bank_with_no_pass_of_its_former_account_sends_nothing_until_that_is_forgotten` and `a_transaction_with_two_ids_is_paid_only_by_the_account_to_which_one_has_moved`.

**Open after a third tester.** The check reads only the log, and only of the agent's own former entries. So it misses a former account's dated payment, and what a head office paid for a branch that has since got its own account. A lock of the former account stops the moved bank in a closed network. Each has a script in `tests/scenarios/banks`.
