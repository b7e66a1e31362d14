# A client's certificate that had ended went on paying

**Found by** a tester of outside software.

**How it showed.** With `--client-ca`, a caller resumed its TLS session after its certificate's end, and made five payments.

**Cause.** No certificate is verified when a session is resumed, or while a connection is open.

**Fix.** With `--client-ca` no session is resumed. The server asks its verifier whether a connection's certificate will still be good in an hour, halves that time while it will not, and closes the connection in the last second. So it needs no parser of its own.

**Cost.** A full handshake for each connection. A request that is under way at the end loses its answer, and is repeated under its reference.

**Test.** `a_callers_certificate_that_has_ended_keeps_no_connection_and_resumes_none`.
