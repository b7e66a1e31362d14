# A halt just after a correction of the clocks was made up slowly

**Found by** a tester of the fixes for dates. All clocks were set forward by ten minutes, and two blocks later the chain halted for six hours. The 183 blocks that make this up then came a second apart, where they otherwise take 1.2 s in all.

**Cause.** A lag that began with clocks hurries no blocks, since they may be set back. That cause lasted until the whole lag was gone.

**Fix.** A lag counts as a halt's once a stall has more than doubled it. To hurry after any stall would let a pause of seconds bring heights forward by a wrong clock's months.

**Cost.** The smaller part that came from the clocks is then hurried too. A halt that is shorter than that part is still made up at the ordinary pace.

**Test.** `a_halt_is_hurried_although_a_smaller_jump_of_the_clocks_was_still_being_made_up`.

**Expected to fail:** `known_limit_a_halt_is_hurried_although_a_larger_jump_of_the_clocks_is_still_being_made_up`. Keeping the halt's part of the lag apart would mend that, and was not tried.
