# `--out` and `--receipt` wrote over a bank's secret

**Found by** a tester of the operator's tools.

**How it showed.** `--receipt bank/member.secret` succeeded, and the secret and all message keys were gone. So it went for a reader's `reader.json`, and a home's link keys.

**Cause.** The list of files that no output may replace was not extended when those files came.

**Fix.** It has them now, and a copy of a secret is known by its first line.

**Test.** `no_output_replaces_a_banks_secret_or_what_a_reader_or_a_link_needs`.
