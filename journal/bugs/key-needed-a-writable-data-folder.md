# An operator who could not write to `data/` could make no key

It was a regression, and in no release. A rerun of the testers' scripts seems to have found it. This entry was written afterwards, from commit f7695c90.

**Cause.** [An earlier fix](record-vouched-for-any-keys.md) has commands list each new key in `data/signing.keys`, and a failure there ended the command.

**Fix.** The command goes on. A node that votes lists the key by itself.

**Cost.** Until then, the key counts as one from elsewhere.

**Test.** The fix came with none.
