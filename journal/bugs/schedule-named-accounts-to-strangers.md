# The schedule named accounts to strangers

**Found by** a tester of the node's page.

**How it showed.** In a closed network, `/v1/schedule` and the page gave anyone the ids of issuers and openers, also under past proposals.

**Cause.** The route was public as a whole.

**Fix.** Without a validator's or a reader's token, and off `admin`, its texts leave those ids out, and such a proposal has no `encoded`. The answer says so, and a client that speaks for a validator then asks again with a token.
A second tester found that `schedule show` counted the hidden list's stand-in as one opener. It now gives no count there.

**What was not done.** A 401 would have had the command line of 0.5.0 fetch a token too. But it would shut the page and `schedule wait` out for as long as such a proposal is listed.

**Cost.** `schedule show` needs `--as` to name them. The command line of 0.5.0 approves such a proposal only through a node of its own release, or an `admin` address.

**Test.** `the_schedule_names_accounts_only_to_validators_and_readers` and `a_hidden_list_of_openers_is_not_counted`.
