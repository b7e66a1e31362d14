# Two right clocks did not count, so one wrong clock dated payments

**Found by** a sweep of new seeds. In seed 83004833 on 0afa9e55, payments were dated two minutes ahead.

**How it showed.** Of four validators one was down, and one had a clock that was a day fast. It led four of seven blocks, and neither of the others skipped it.

**Cause.** Neither had a common time. One had lacked its key files just as its links came up, and again when another link closed. A node without its keys neither tells nor counts its own clock.
When the keys came back, nothing made up for either until the next telling, 30 s later. A clock that is lost on its way left the same gap.

**Fix.** A node tells its clock and weighs all clocks again when it gains or loses its keys. While it has no common time, it does so each second.
That is enough: right clocks that make a quorum with the wrong ones have a common time once they hear each other.

**Cost.** One short message a second to each validator, from a validator that has no common time.

**Tests.** `validators_count_their_own_clocks_as_soon_as_their_keys_are_back` fails if both rules are taken out, and `validators_whose_clocks_were_lost_on_the_way_soon_tell_them_again` if the second is.
