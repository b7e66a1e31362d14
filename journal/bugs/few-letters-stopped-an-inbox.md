# Six small letters stopped an inbox for good

**Found by** a tester of gateways. Each letter held a recall that was slow to read. No poll ended before its request did, so none gave a cursor.

**Cause.** A page ended only by its count of messages and its bytes, and never by its time.

**Fix.** Nobody aimed at this bug. Its script began to pass once messages had [one reader](only-a-pacs-008-was-read-strictly.md) and a page ended after ten seconds. With 120 such letters, four polls of 16 to 20 s each got past them on a busy machine.

**What remains.** Such letters still stall an inbox until its transfers expire, as `small-recall-stalls-an-inbox` shows.

**Test.** The script `few-letters-stop-an-inbox-for-good`.
