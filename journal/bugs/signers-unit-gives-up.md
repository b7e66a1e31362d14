# The signer's unit gave up on a token that came up late

**Found by** a tester of custody, by reading. A signer exits if its token is not there, and systemd would stop starting it after five tries. So a power cut could need an operator.

**Fix.** The unit has no limit on starts. The file `pin-refused` already keeps a wrong PIN to one try.

**Cost.** A signer with a damaged file is started each second, and logs its error each time.

**Test.** `the_signers_unit_never_gives_up_on_a_late_token` only reads the unit. Neither the fault nor the fix was run under systemd.
