# The statements around an upgrade from 0.4.1 booked a held payment twice

**Found by** a tester of upgrades.

**Cause.** Release 0.4.1 booked a hold as the payment. Later releases take it that an earlier statement has booked it with the code `HOLD`.

**Fix.** The changelog's upgrade has the step that it lacked. No fix in the gateway is possible: nothing tells it which release wrote the bank's last statement, since both run on protocol version 6.

**Test.** None, since no code changed.
