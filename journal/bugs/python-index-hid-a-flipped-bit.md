# One flipped bit in Python's index let a dated retry pay twice

**Found by** a tester who flipped a bit of a stored reference. SQLite has no checksums, so the reference looked unused.

**Fix.** Each row has a checksum and names the next key. A look-up therefore ends at an intact row that has the key or rules it out, or else it fails. The client then warns, and reads the statement into memory.

A checksum for each row alone would not do, since a look-up never meets the row whose key is damaged.

**Cost.** Each order takes four writes in place of one. A damaged file stays until someone deletes it.

**Test.** `test_no_flipped_bit_hides_or_changes_an_entry`.
