# One burst all but stops the chain on slow links

**Found by** a tester of the core. On links of 5 Mbit/s, 3 s of 6,000 lattice transfers a second left gaps of about a minute between blocks. Dropping abandoned copies from the lanes did not end that: the longest gap was then 57 s.

**Cause.** Admission and a lane take megabytes whatever the link carries. Proposals and pings wait behind those batches, and a late ping closes the link.

**Open.** No fix of that cause has been tried. An idea: do not tick while the last batch is still queued, and let pings pass transfers.

**Test,** expected to fail: `burst-halts-slow-links` in `known_issues/`.
