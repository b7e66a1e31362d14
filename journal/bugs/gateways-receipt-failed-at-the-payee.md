# A payee called a gateway's receipt invalid

**Found by** a tester who checked suspicions from the documents. The gateway had taken a later checkpoint than the published one, which the payee had.

**Cause.** The file began at the gateway's own checkpoint.

**Fix.** The gateway's file has the handovers since genesis, while the chain has under 100.

**Cost.** Up to 0.6 MB for each handover. A chain with more, or a payment from before the gateway's checkpoint, still gives a file that needs that checkpoint.

**Test.** `a_receipt_convinces_a_payee_who_lacks_the_gateways_checkpoint`.
