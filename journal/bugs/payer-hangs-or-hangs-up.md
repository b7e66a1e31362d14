# A payer ignored its timeout, and ended under `nohup`

Testers found both. While a paused process held the lock on `signed/`, another took no notice of `--timeout` or of signals, since it waited on the task that watches for them. It now waits on another thread.
The lock on `sent/recent` is given up after three tries of 3 s, with a warning.

Under `nohup` a hang-up ended `account follow`, `pay` and `transfer`, because a handler replaces "ignore". None is now set if the signal is ignored, which is read from `/proc`.

Tests: `a_payment_keeps_its_timeout_while_another_process_holds_the_wallets_lock`, `a_hang_up_does_not_end_a_payment_under_nohup`.
