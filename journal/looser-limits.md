# Three limits that were loosened

A review asked for each to be put back, or explained. Only the second is back. Each bounds a wait, and no payment is lost or wrongly answered in any of them.

## P7: twelve blocks, not three

Three was the design's calculated aim, which the simulator was to confirm. No release promised it: 0.2 has no P7, and 194854a promises twelve.
The calculation left out passing. An item can come just after its lane's cut, and a liar that it is passed to can then sit on it for the three blocks until it is offered again, which together is more than three.
Three would need an entry node that sends every transfer itself, and even then one late batch would break it. That was tried: with no passing between lanes, transfers still waited for four or five blocks in 3 of the first 116 seeds. [inclusion.md](inclusion.md) has the measured waits.
`known_limit_a_transfer_waits_for_at_most_three_blocks_of_honest_leaders` shows the gap.

## Lying lanes: 36 late payments of 1,800, which had become 45

The old limit was right for 0.2, and later code was slower here. The story's loop gave these means over eight sets of 60 seeds, or three sets with no liar:

| Late payments of 1,800 | Release 0.2 | Before the fix |
|---|---|---|
| With no liar | 14 | 15 |
| With two liars | 24 (19 to 29) | 44 (33 to 60) |
| Those of them that missed a block which took under 350 ms | 7 | 28 |
| The others | 16 | 16 |

So the whole difference is in quick blocks. One follows a block that liars have delayed, and the story pays just as the lanes cut for it. In the story's own seeds, 33 of 34 late payments were in the next block,
and one took six more. A leader that waits longer after a late block brings the count under 36, but breaks the limit of the story of thin links ([inclusion.md](inclusion.md)).

The cause was a lane's early cut, [which is fixed](bugs/empty-cut-ahead.md). The limit is 36 again, and a second story holds 240 further seeds to the same rate.

## Late validators: their own payments may lose a block

Ten of 33 validators send everything up to 250 ms late. In 0.2 their peers complained of them, they gave up leading and their lanes, and others carried their payments, none of which missed a block.
Those complaints let liars keep every honest validator from leading, so they were removed ([inclusion.md](inclusion.md)), and the old story asserted that very mechanism.
The story allows no timeout, [though that rests on its seed](bugs/stories-that-held-by-their-seed.md), and no delay for the payments of the other 23. A late validator's own payments may lose one block, and no more.
