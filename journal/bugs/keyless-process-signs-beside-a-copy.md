# A process that got its keys signed at once, beside a voting copy

**Found by** a tester of the key schedule.

**How it showed.** A key file went missing, the operator started a copy of the home, and the file was put back. Both processes signed for dozens of
heights. So did a newcomer's node and a copy of it, from the activation on.

**Cause.** A process proved once that no copy runs, even while it could not sign. To a later copy its silence then looked like its death.

**Fix.** A process whose key files come or go asks its peers anew, as after a start. One that a handover seats goes on at once only if its record was
intact at its start. A copy's is not, so it waits and hears the first. A signer's node need not ask, since the signer serves one process.

**Tests.** `a_process_that_gets_its_keys_back_does_not_sign_beside_a_copy`.

**Cost.** About three blocks after a key file returns.

**A wrong guess.** Having every newcomer ask anew would have made two copies begin together, which is the case that no rule can part. At first a copy
also cleared its mark while it waited for the seat, so that one restart made it the original.
