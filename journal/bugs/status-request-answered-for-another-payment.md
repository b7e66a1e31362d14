# A pacs.028 gave the status of another payment

**Found by** testers of credit transfers and of public samples.

**How it showed.** A bank that passed a payment on got the status of the other leg. A request about a rejected return got the `ACSC` of the original. So did one that quoted another currency.

**Cause.** The gateway took the direction from `DbtrAgt` alone, never read `OrgnlMsgNmId`, and took an amount that it could not pay for none.

**Fix.** `Enquiry::asked` goes by `InstgAgt` and `InstdAgt` too, and a request that fits both legs gets 400. So does one about the bank's own return or recall. An amount that the account cannot pay gets 409.

**Cost.** A request whose `DbtrAgt` is not listed now needs `InstgAgt`.

**Still open.** A transaction that has a UETR stays `PDNG` if it is asked about by its `TxId`, and the report now says why. The chain has only the UETR, so to find it would take a second order for each transfer. A 400 would fail every request about an unknown transaction that has only a `TxId`.

**Tests.** `a_bank_that_passes_a_payment_on_gets_the_status_of_the_leg_that_it_names` and `a_status_request_about_a_return_or_another_amount_gets_no_status_of_the_payment`.
