# A snapshot never arrives on a thin link

**Found by** a tester of reported doubts. At 4 Mbit/s a new node took 121 MB in 240 s, and began a snapshot of 24 MB 16 times.

**Cause.** Requests are repeated while their answers are still coming, and all verified chunks are dropped after 6 s with no new one.

**Open.** No fix has been tried. An idea: keep the chunks, and count arriving bytes as progress.

**Test,** expected to fail: `snapshot-never-arrives-on-a-thin-link` in `known_issues/`.
