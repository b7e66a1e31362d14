# The receipt of an accepted hold did not verify

**Found by** a tester of the clients. The look-up said `settled`, but the file from the gateway or from `receipt get --out` was the hold's own, which shows no payment. Every credit transfer is such a hold.

**Cause.** The verdict was brought up to date after the file was written.

**Fix.** For an accepted hold, those two and a repeated `transfer --hold --receipt` give the receipt of the acceptance. `receipt verify` reads the payer, the reference and the amount from its pledge.

**Cost.** A hold's receipt needs the blocks of its life, as its look-up does. `receipt get ID` still gives the hold's own.

**Test.** `every_receipt_of_an_accepted_hold_shows_the_payment`.

**A second tester** found that the fix made a gateway answer 503 once nodes had pruned the hold's end. It gives the hold's own receipt then, as `gateway-loses-a-pruned-holds-receipt` shows.
