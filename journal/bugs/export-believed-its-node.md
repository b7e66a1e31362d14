# An export stored a liar's objects, and those hid the true ones

**Found by** a tester of archives, for headers. Reading the code for that showed the other three kinds.

**How it showed.** One export from a lying node added longer, false headers of the open epoch. Blocks that had passed an audit then failed it, and no export from an honest node helped.
False seals of handovers, false certificates and false genesis accounts also stayed for good.

**Cause.** An export verified only bodies, and left the rest to the audit. But an archive never replaces an intact object, so by then it was too late.

**Fix.** An export builds the schedule from the genesis, by the archive's handovers and then the node's. It verifies each run of headers, each certificate and the genesis accounts before it writes them.

**Dropped.** With `--from`, the node's word for the first committee would spare the earlier handovers. A liar could then name a committee of its own, and sign whatever it liked.

**Tests.** `an_export_from_a_lying_node_costs_no_audited_block_of_an_open_epoch`, and `nothing_that_a_lying_node_gives_keeps_a_later_export_from_passing`, in which all five lies held before the fix.

**Cost.** An export verifies as many signatures as an audit at depth `certificates` does of the new blocks, and every handover on each run. An archive that lacks the early handovers has them fetched each time.
A false object that an earlier release has written still has to be deleted.
