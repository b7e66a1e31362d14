# Readers of drafts and accounts' files dropped fields

**Found by** a tester of wallets, a tester of keys, and one who followed up their leads.

**How it showed.** A drafted opening named a customer in `to`, and funded the drafter's keys. Python said that a change of keys `cancels`, so a program that
signs all withdrawals gave its account away. A genesis that was built from a dated account's file funded another account.

**Cause.** Each reader took the fields that it needed, and never looked at the others.

**Fix.** Both clients refuse, by its name, a field that they do not know or that the draft's kind has no use for. An act's `to` and `amount` must be those
of its order's effect. A genesis takes only a file whose id it will hold.

Writing the parsed value back and comparing was tried on paper. It needs a rule for each default that a writer may spell out, and with such a rule an
unknown field that is `false` passes. Serde's own refusal has no such gap, once no variant is a bare unit.

**Tests.** `test_every_field.py` changes or adds each field of fourteen kinds of signed draft, and of two accounts' files. Both clients must refuse the result,
unless the test lists the field as harmless. `a_list_is_refused_if_the_genesis_would_fund_another_account_than_it_names` has the genesis.

**Cost.** A program can no longer keep notes of its own inside these files.
