# A reader's true fingerprint was called wrong

**Found by** a tester of operators' tools.

**How it showed.** `schedule approve --keys` refused a reader's true fingerprint in the same words as an impostor's.

**Cause.** The check knew only validators' keys.

**Fix.** It holds `--keys` against the readers that a proposal adds, and the guide gives that option. It does not yet demand it, which would stop scripts that follow the guide of 0.5.0.

**Cost.** None.

**Test.** `an_approver_can_confirm_a_readers_fingerprint`.
