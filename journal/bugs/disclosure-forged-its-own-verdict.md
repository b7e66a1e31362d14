# A disclosure of a rejected order read as settled

**Found by** a tester of lying banks. A bank's own program committed to a `kind` and a `content` with line feeds, and `message verify` printed those as the lines of a settled transfer.

**Cause.** It checked only the commitment, which a sender can make of any text.

**Fix.** The `kind` must be the one that its order's purpose carries, and the `content` one line, as the committed form always is. **Cost.** None.

**Test.** `a_disclosure_has_one_line_and_the_kind_of_its_order`.
