# A cache showed a stranger a closed account

**Found by** a tester of outside software, with Varnish as it comes.

**How it showed.** Once an account had read its balance and statement through the cache, a caller with no token got both.

**Cause.** Only streams and empty answers had `Cache-Control`. HTTP keeps a shared cache from storing an answer to `Authorization`, but the token has a header of its own.

**Fix.** The server that nodes, gateways and signers share puts `no-store` on every answer. A list of the private routes would be one more to keep right.

**Cost.** 25 bytes an answer. A proxy no longer caches public answers unless it is told to.

**Test.** `no_cache_may_keep_what_an_account_has_read`.
