# A hang-up stopped a gateway

**Found by** rule 77 of the fault check, by accident. The shell that had started the check under `nohup` exited while four gateways were paused, and the kernel sent those SIGHUP and SIGCONT. Each stopped cleanly.

**Cause.** A gateway means to ignore SIGHUP, as nodes and signers do, and so gives it an empty handler. But it waited for its stop as `pay` does, which ends on a hang-up unless the signal is ignored.
A signal with a handler does not count as ignored, so not even `nohup` helped.

**Fix.** A gateway waits only for SIGINT and SIGTERM.

**Test.** `a_hangup_does_not_stop_a_gateway`.
