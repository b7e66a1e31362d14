# A certificate that only some nodes hold

**Problem.** Three migration runs on 150 machines had no gap over 1.14 s. The fourth had one of 1.97 s, at the first block after
a wave fell silent. That block was proposed in round 0, and the logs, at the default level, said nothing more.

**Method.** In the simulator, 9 of 30 validators were cut off from the rest, over links of up to 60 ms one way. Each machine
began to drop that traffic at a random moment within a span, as the real ones do. The traces of the four longest gaps that
were read told one story.

1. The dying validators' last votes reach some survivors, and complete a certificate for them. Those move on.
2. The others cannot complete it, since a survivor that missed the proposal or a batch has not voted that way.
3. With 30% gone, the first group needs nearly all of the second for any further quorum.
4. A node asked for certificates only when a proposal rested on one, or after a stall: about a second after the last vote. If the
   next leader was dead or among those left out, no proposal came.

## Options

| Option | Result |
|---|---|
| Send each certificate to everyone | Not built: 341 KB to 149 peers, to save a second once in several waves |
| Ask at the first vote that rests on a missing certificate | Not built: in every block the quickest commit votes come before the slowest prepare votes |
| **Ask when such a vote is held, and none has come for as long as preparing usually takes** | Taken (`eda69f6`). The wait grows with the load, and a calm block has no such silence |

| Longest gap over 900 seeds, ms | Median | 90th percentile | 99th | Longest | Seeds over 1.5 s |
|---|---|---|---|---|---|
| A span of 0.4 s, before | 852 | 1,132 | 1,257 | 2,372 | 2 |
| After | 818 | 1,000 | 1,257 | 1,272 | 0 |
| A span of 1.5 s, before | 1,086 | 1,398 | 2,772 | 3,441 | 57 |
| After | 1,084 | 1,368 | 1,800 | 2,105 | 40 |

A story with seven validators makes the case on purpose. Its block took 1.9 s before, much like the real one, and takes 1.05 s
now. That the real gap had this cause is an inference from the likeness. The change has not run on 150 machines.

**Left.** The gaps that remain over 1.5 s have three rounds. A node that was left out also lacks batches, and pulls them from
holders that are dead but still linked, at about 200 ms a try. Meanwhile the round times out.

**Wrong guesses.**

- That three good runs had shown the tail. They held only about seven silent waves.
- That the earlier experiment with a creeping partition was finished when its 90th percentile had halved. Its 99th stayed at
  2.4 s, and [that was in the table](separate-machines.md#what-the-model-missed) all along.
