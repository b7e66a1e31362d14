# A payment from a token settled, and its command then crashed

**Found by** a tester of operators' tools.

**How it showed.** Once in a few hundred runs, `transfer` printed `settled` and died of a signal. A script that repeated it with no reference paid again.

**Cause.** The runtime's threads are not joined, so one that had called the token could end while the process ran the library's clean-up. The tester's
trace had that thread inside OpenSSL.

**Fix.** A process that has loaded a token's library leaves by `_exit`, once its output is flushed. Joining the threads was the other choice, but a token or
a name lookup that hangs would then keep a command past its timeout.

**Test.** `the_clean_up_of_a_tokens_library_does_not_change_a_payments_exit_status`, with a library whose clean-up always crashes.
