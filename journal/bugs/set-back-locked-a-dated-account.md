# Setting the time back left a dated account unable to pay

**Found by** a tester of the core. The validators' clocks and a bank's were 30 days fast, and the bank paid once before the time was set back.

**Cause.** The account's floor kept the false time, while the latest time that a block takes fell. No creation time lay between the two, and clients refused to pay with none.

**Fix.** The floor must not fall, since it keeps old payments from being made again. But the chain takes a lasting order from a dated account. So the command line and the Rust wallet send one while the floor is out of reach, and still answer its repeat afterwards.

A gateway's JSON routes refused such an order at first, since the teller checked it against the account's kind alone. After a set-back it now leaves that to the same check as the wallet's. The caller must still leave `created` out.

**Test.** `a_dated_account_whose_floor_is_left_in_the_future_pays_with_no_creation_time`.
