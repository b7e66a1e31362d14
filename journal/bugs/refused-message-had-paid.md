# A message got 400, though it had paid

**Found by** a tester of the gateway. One UETR of a message began with the prefix that is kept for terms. The message got 400, and its other transaction settled.

**Cause.** The teller refused that reference only after it had taken the others.

**Fix.** The route checks all references first. Any other refusal that comes after sending is a 503.

**Test.** `a_refused_message_sends_nothing_and_one_that_was_paid_keeps_its_statuses`.
