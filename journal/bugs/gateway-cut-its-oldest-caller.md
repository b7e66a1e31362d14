# A gateway at its limit on open files cut the caller who had waited longest

**Found by** a benchmark of 20,000 requests a second over HTTP/1.1, with a limit of 20,000 open files. Its p99 was 13 s. This bug was [not that figure's main cause](../gateway.md#20000-a-second-over-http11).

**Cause.** A full server closes its quietest connection for each newcomer. In a gateway that is the connection of the payment that has waited longest. Its caller comes back, and displaces the next. The teller's limit of 32,768 calls was never reached, so nobody heard "busy".

**Fix.** A connection that waits for an answer is closed last. Once seven eighths of all places are held by such connections, a request on any other gets 429.

**Also.** The gateway's metrics counted each new hold as a rejected payment, which set off an alert. Holds and declines now have results of their own.

**Test.** `callers_past_its_open_files_hear_busy_and_no_waiting_payment_loses_its_connection`.
