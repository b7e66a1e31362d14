# Paying once, after any delay

**Problem.** The ledger holds a reference for one window, ten minutes by default. A file of payments that crashes
at night and is run again in the morning is far outside it.

**Options,** weighed on paper.

| Option | Against it |
|---|---|
| A local journal of signed transfers | A lost or restored journal looks like a first run, and pays twice. Two machines do not share it |
| References derived from the file's bytes and row | A file that is saved again pays twice, and next month's identical file pays nothing |
| Ask the statement first | It reads the account's history, from a height that the user may raise |

**Choice.** The statement, with a reference that the user must give for each row. The client proves the statement
complete through some height T, skips the rows in it, and signs the rest to expire within one window of T. An earlier
attempt that commits after T holds its reference beyond that expiry, so at most one takes effect. No state is kept,
and two runs at once are safe.

**What failed.** References were first any text, hashed. Feeding the command the same file as other programs save it
showed that `Müller` in another Unicode form gave another reference, with no warning, so it would have been paid
twice. Normalizing would not cover a wrong encoding, so references are now ASCII.
