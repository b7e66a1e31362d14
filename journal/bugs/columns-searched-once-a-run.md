# `pay` repeated a row that release 0.1 paid from a column during the run

**Found by** a fixer, by reading.

**Cause.** The forecast compared the rows' padded spellings with the account's orders. The run then signed at later heights, where it searched only for the spellings that had matched.

**Fix.** Each search before signing compares them with the references that have come since, until release 0.1 can make no further order.

**Cost.** On a network that began before version 3, one more pass over the record for each such search. If another program has paid meanwhile, each row's 1,000 hashes are made again. Neither was timed.

**Test.** It went when the client stopped paying before protocol version 6, since release 0.1 cannot pay beside it.
