# The run of all planted bugs stopped early

**Found by** the first full run in a long time. The tests only check that each patch applies.

**How it showed.** Two builds failed, with no bug planted.

**Causes.** The scratch copy lacked the changelog, which a test of the command line now includes. And a patch whose context had changed still applied, but its reversal put the line back too early in the file.

**Fix.** The copy has the docs, and each patched file is restored from the checkout. The first guess was that a patch itself no longer compiled.

**Test.** `scripts/planted-bugs` itself.

**One bug was then not caught.** The story that `no-whole-certificates` named passes with that bug planted, probably since its node now recovers in another way. Another story fails with it, and the patch names that one.
