# One peer's low height cleared the mark of a validator that is a quorum by itself

**Found by** the model check, in its first runs with such a validator.

**How it showed.** The validator lost its record, and its operator resumed it. Its mark went at once. After a restart it then resumed by itself, at the height where it had forgotten a vote.

**Cause.** Rule R7 takes the lowest height from which voters that are a quorum with this node have answered. Here any one peer completes that quorum, be it a laggard or a liar. The height of the resumption was tried only after theirs.

**Fix.** It is tried first, as the specification says.

**Cost.** Such a validator keeps its mark for two blocks.

**Tests.** `a_laggards_answer_does_not_clear_the_mark_of_a_validator_that_is_a_quorum_by_itself`, and `keyturn-lab model --only lone`.
