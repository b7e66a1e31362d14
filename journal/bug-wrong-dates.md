# Blocks' times run ahead or behind

**Found by** a tester of clocks, and a tester of reported doubts. With two of seven validators down and two a day fast, a payment was dated over an hour ahead, and today's statement was called closed. After a launch 14 days late, payments were dated 14 days back.

**Cause.** The time is the median of the last seven leaders' clocks, which a minority holds now and then. It never falls, and rises by at most 120 s a block.

**Open.** No fix has been tried. An idea: let voters skip, in the fast rounds, a leader whose clock is far ahead. Take the genesis time at the launch.

**Test,** expected to fail: `fast-clocks-move-chain-time` and `late-launch-backdates-payments` in `known_issues/`.
