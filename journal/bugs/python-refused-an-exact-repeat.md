# Python refused the exact repeat of a settled dated payment

**Found by** a tester of upgrades. A machine paid a reference, and release 0.4.0 later paid it again with another `created`. The exact repeat of that second payment then got `reused` on the first machine.

**Cause.** [The index of references](dated-retry-paid-twice.md) was asked before it had read the statement to its end. It had the first payment and not the second.

**Fix.** Only an index that reaches the account's state refuses a payment. The Rust client was right already, since it searches the statement before it refuses.

**Cost.** If the unread part is pruned, a retry with another time now gets `pruned` in place of `reused`. Neither sends anything.

**Tests.** `each_of_two_payments_under_one_reference_keeps_its_answer`, in both languages.

A second reader found that five of Python's tests ran with the index turned off. Three now run both with and without it. Two turn it off only for the one order that reuses a reference, as 0.4.0 would.
