# Under version 4 a key still signs over 5,000 bytes

**Found by** a tester of the operator's tools. A token with that limit could not register ML-DSA-65, which takes 5,343 bytes. A report of readiness for both lattice schemes takes 8,122.

**Cause.** Only proposals are signed in the short form of version 4.

**Open.** No fix has been tried. An idea: sign registrations, reports and claims in that form too. The signer then needs the plain report beside its digest.

**Test,** expected to fail: `version-4-signs-over-5000-bytes` in `known_issues/`.
