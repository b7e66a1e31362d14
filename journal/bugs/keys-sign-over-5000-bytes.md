# Under version 4 a key still signs over 5,000 bytes

**Found by** a tester of the operator's tools. A token with that limit could not register ML-DSA-65, which takes 5,343 bytes. A report of readiness for both lattice schemes takes 8,122.

**Cause.** Only proposals are signed in the short form of version 4.

**Fix.** Commands sign every control message, and nodes their reports, as briefly as the version in force allows. A signer gave a node no signature on a digest, since that could hide an approval.
The node now shows the report beside its digest, and the signer checks that the two match. No rule of the chain changes.

**Tests.** `a_long_registration_is_signed_by_its_digest`, `from_version_4_a_long_report_is_signed_by_its_digest_or_else_whole`, `a_long_report_reaches_the_signer_with_its_digest`,
`a_node_gets_a_digest_signed_only_if_it_shows_the_report_behind_it`. The tester's token with a limit of 5,000 bytes went through all three migrations.

**Cost.** A signer of an earlier release refuses a digest and logs that. It is then asked to sign the message whole, as before. At first only nodes did that, and a tester found that commands could no longer register through a signer of 0.2.

**No fix before version 4.** There the chain takes only a signature on the whole proposal, and released nodes would reject a block that took any other. The short form is itself the fix, and needs that version.

**Expected to fail:** `only_from_version_4_a_token_can_propose_several_applicants`.
