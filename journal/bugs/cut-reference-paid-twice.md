# A file that was cut inside a reference paid that row twice

**Found by** a tester of banks' tools. `PAY-03-003` was cut to `PAY-03-0`, and passed `--expect-rows` and `--expect-total`. The whole file then paid the row again.

**Cause.** The reader noticed a cut only if the last row lacked cells.

**Fix.** A file of payments is refused if it ends in an unquoted `reference` or `amount` with no line's end. Comparing the cell's length with those above would miss references of uneven length.

**Cost.** Some programs write no last line feed. Their files need one added, if one of those two columns is the last.

**Test.** `a_file_that_may_be_cut_in_a_reference_or_an_amount_is_refused`.
