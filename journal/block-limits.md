# The limits of a block in version 5

**Problem.** 150 validators should carry 450,000 payments a second in bulks, or 18,000 singly signed lattice transfers, while 30% of the lanes are down. The protocol's limits had to be
checked before version 5 was frozen. All figures here are calculated, for 105 live lanes with two ticks a block. A lattice transfer takes 3,430 bytes, and a payment in a bulk of 16 about 72.

| Limit, in payments a second at a block every 500 ms | Version 4 with 32 MiB | Version 4 with 64 MiB | Version 5 with 64 MiB |
|---|---|---|---|
| A block's bytes: lattice | 19,500 | 39,000 | 39,000 |
| The live lanes' batches: lattice | **13,700** | 27,400 | 27,400 |
| The live lanes' batches: bulks | 650,000 | 1,300,000 | 1,300,000 |
| A block's outcomes | **262,144** | **524,288** | 1,048,576 |

A block every 250 ms doubles each figure. A block names 210 batches of the 4,096 that it may, and a lane has at most six waiting of 16.

**Decision.** New networks start with 64 MiB, and version 5 gives a block one outcome for each 128 bytes. The old limit on outcomes left no room: near saturation a block takes
600 to 700 ms, so it would have bound at about 400,000 a second.

**The cost** is the bound on held references, which rises from 6.1 GB to 25 GB with the default window. No machine that we have fills such blocks, and the memory follows the real rate: 23 KB for each payment a second.

| Option that was not taken | Why not |
|---|---|
| Blocks of 128 MiB | It gives the same outcomes. But one faulty leader's block would fill a link of 1 Gbit/s for a second, and a body could pass the API's largest frame |
| A parameter for the outcomes | It would be one more setting that operators must keep in step with the block's size |
| Larger batches | The lanes have half as much room again as they need. A busy entry node passes its excess to far peers once the near ones are full |
| More than 40,000 lasting references a second | That default guards every node's disk, and a proposal can raise it. Traffic at these rates belongs in dated accounts |
