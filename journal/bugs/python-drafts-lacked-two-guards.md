# Python's drafts lacked two guards of the command line

**Found by** a tester of clients, by reading.

**How it showed.** `Draft.save` replaced any file, a key too. `submit_draft` sent a draft that the balance no longer covered, so some rows settled and the others were rejected for good.

**Cause.** Neither check was there.

**Fix.** `save` replaces only a draft or an empty file. `submit_draft` checks the balance before it sends anything.

**Tests.** `test_saving_a_draft_replaces_no_key` and `test_a_draft_is_not_half_paid_after_the_balance_has_fallen`.
