# A node that started in a halt withheld its schedule and ended statements

**Found by** a tester of the ledger. It answered `catching_up`, also with `stale=true`. If all live nodes had restarted, `schedule show` worked nowhere.

**Cause.** Those routes required a node that had caught up, and that takes a quorum.

**Fix.** A validator that has its signing record, sees no commits and knows of no later block gives ranges that have ended, and its last state to a request with `stale=true`. `schedule show` falls back on that, with a warning.

**Weighed and dropped.** Giving the schedule unasked, or the stream. The node cannot tell a halt from being cut off with an old disk, and must catch up before it answers. Commands would sign by its old keys, and readers would stay on a dead stream.

**Test.** `a_validator_that_starts_in_a_halt_gives_its_history_and_on_request_its_last_state`.
