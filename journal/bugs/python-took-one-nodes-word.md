# One lying node stopped or misled the Python client

**Found by** a tester of the Python client, and one who followed up its leads. The last two were found by reading.

**How it showed.** With three honest nodes named beside the liar:
- A short list of an account's orders stopped a wallet with `pruned`.
- A true list with false heights was stored, and `pay_many` then failed with honest nodes too.
- A changed bit in the seal of handover 1 gave receipts' files that no verifier accepts.
- A node could call a classical account frozen, and so stop its drafts.
- A node could vouch for a receiver with no account, so that a list was half paid.

**Cause.** The list was checked only after the nodes had been asked, so no other node was tried. Its heights, which no hash covers, were used as facts. The first handover of a file was never checked, since verifiers pass over it,
but they do so only from committee 2 on. A freeze has no proof.

**Fix.** A list is checked inside the request, so a false one counts as that node's failure. Its heights are not stored. Those in old records are hints for fetching receipts, and results are ordered by the receipts. That also cures records that are spoilt already.
Handover 1 is verified from the genesis. A freeze stops a draft only if most nodes say so and none denies it. A receiver that any node doubts must be proved to exist. The node that claims the newest block gets three tries before an older state is taken.

**Tests.** In `clients/python/tests/test_old_answers.py`, and `test_a_false_seal_of_the_first_handover_gets_into_no_receipts_file`.

**Cost.** Every named node is asked about a list's receivers.
