# Overlapping submits in Python shared a turn

**Found by** reading. A call removed the turn's file as it left. One that waited then locked the removed file, and a third locked a new one, so both could report a payment as their own.

**Fix.** A lock on a removed file is taken anew, as the command line does. It costs nothing.

**Test.** `test_however_many_calls_overlap_only_one_has_the_turn`.
