# A retention was recorded for the wrong network

**Found by** a tester of custody. After `--accept-retention` beside a wrong `genesis.json`, the node refused to start with the right one, and blamed it.

**Cause.** The command wrote its record without looking at whose data the directory held.

**Fix.** It first checks the network in the handovers' file. That takes no lock, so it still works beside a running node, and costs one small read.

**Test.** `a_retention_is_not_accepted_beside_a_wrong_genesis`.
