# A client's own payment was `not_found` in a closed network

**Found by** a tester of closed networks. Python's `receipt` and `hold_state` raised `not_found` for a settled payment and an open hold, if the client had used nine wallets, or had two and its node had restarted. The Rust library did the same.

**Cause.** A node tells an account that another's transfer is absent, so that nobody can confirm a guess. A request by id has at most eight tokens, and the node passed over one that had ended if another was valid.
Only the command line knew that such an answer proves nothing.

**Fix.** A route that serves any account gives 401 if any token has ended, so the client renews it. After that kind of "absent", both libraries ask again with their other wallets, eight at a time.
If none is shown the transfer, they say `not_permitted`. The command line's own rule for that is deleted.

Asking with each token alone would also work at nodes of 0.5.0, but takes eight times the requests. At such a node the answer after a restart is now `not_permitted`, until the token is renewed.

A second tester found that Python then remembered a refused pass for 15 s, even once it had the account's new wallet. Another wallet now ends that pause (`test_a_refused_pass_hides_nothing_from_the_accounts_next_wallet`).

**Cost.** A look-up of an unknown id, or of a hold that has ended, takes one request at each node for every eight wallets. A program that polls for a receipt in a closed network gets `not_permitted` where it got `not_found`.

**Tests.** `a_client_finds_what_concerns_any_of_its_wallets_and_calls_nothing_else_absent` and `a_token_that_a_restart_has_ended_is_renewed_though_another_is_new`, in Rust and in Python.
