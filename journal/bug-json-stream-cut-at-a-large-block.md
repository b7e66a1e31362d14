# The JSON stream cannot pass a very large block

**Found by** a tester of the core. At a block of 60 MiB, a health probe cut off every reader of the stream.

**Cause.** The block's line is one piece of twice that size, which is over the bound on held bytes until its last byte is written. Any other request then closes the connection that holds most.

**Open.** No fix has been tried. An idea: write a long line in pieces.

**Test,** expected to fail: `json-stream-cannot-pass-a-large-block` in `known_issues/`.
