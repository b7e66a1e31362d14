# Signing a paid draft gave `conflict`

**Found by** a tester of the clients. The third holder of a joint account signed a draft that had settled. It got `conflict`, which the manual defines as proof that the payment is never made.

**Cause.** The signer's check had one refusal for every used reference.

**Fix.** A draft with a row that has taken effect gets `exists`. An offline signer knows only that a reference is used, and not by which payment, so it gives `unchecked`.

**Cost.** A script that waits for `conflict` there must take those codes.

**Test.** `a_paid_row_is_not_signed_with_nodes_or_without`, which had asked for the wrong code.
