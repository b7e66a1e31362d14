# `light --state` replaced its checkpoint's file

**Found by** a tester of banks' tools.

**Cause.** The two files have one format, and nothing compared their paths.

**Fix.** `light` refuses a `--state` that is its `--checkpoint`. A checkpoint's file that is named only as the state cannot be told from one.

**Test.** `the_state_of_light_does_not_replace_its_checkpoint`.
