# Two messages advised a step that paid twice

**Found by** a tester of payers.

**How it showed.** An interrupted `transfer` advised `--reference "ACME$2027-7"`, which a shell reads as another reference. And a late signer read that "a new draft leaves out what is paid", though the draft had drawn its reference, and the same command drew another.

**Cause.** The first used Rust's quoting, which is no shell's. The second assumed that a user had named the reference.

**Fix.** The reference is quoted for any POSIX shell. Each refusal of a signer that leads to a new draft names the reference to give, or says to keep the same ones.

**Cost.** None.

**Test.** `a_shell_reads_the_advised_reference_as_the_one_that_was_given` and `a_late_signer_is_told_the_reference_that_a_paid_draft_had_drawn`.
