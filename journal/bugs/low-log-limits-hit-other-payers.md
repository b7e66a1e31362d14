# Low limits on the log held up other payers

**Found by** a tester of the ledger and a tester of floods.

**How it showed.** An account that reached `--lasting-per-account` through one node made the others refuse everyone as `stalled`. A low `--lasting-per-second` also made dated payments wait for seconds.

**Causes.** Admission never judged a waiting payment again when its sender's room ran out, and took its absence from blocks for a fault of the node. It also capped all payments by the block's room in the log.

**Fix.** A lasting payment that is offered again is also judged again. Lasting payments are a measure of their own in the window, as openings are.

**A wrong first try** always held lasting payments to one block's room in the log. An idle network with blocks of 100 ms then refused part of every request of 4,096, which four tests of the API showed.
So that limit applies only after a block that has lasting payments, as it did before.

**Cost.** Each repeated offer of a lasting payment takes one more check. A client that fills its share with lasting payments is still told `busy` for its dated ones.

**Tests.** `a_payment_whose_sender_runs_out_of_room_in_the_log_is_refused_and_stalls_nobody` and `a_low_limit_on_the_log_holds_back_lasting_payments_and_no_dated_ones`.
