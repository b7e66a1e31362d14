# `key retire` erased keys that were needed

**Found by** testers of operators' tools, of the schedule, and of the design review's sites.

**How it showed.** It erased an active key when the home's id was wrong or a node left the validator out; a key on its way in a registration or a
request; a wallet's key in a directory that was also a home; and, through a link, a backup or another network's key.

**Cause.** It erased a key when it saw no use for it, under one id, in one unproved answer. Messages in flight, other ids and other owners are invisible
there. And it overwrote the file's bytes whatever other names they had.

**Fix.** The rule is now positive: a verified committee held the key, and a later one with a certified block does not. Past committees are read
backwards by their hashes, so broken old keys cannot forge them, and the walk ends once every candidate is found. The node's schedule is still read,
across all validators and proposals, but can only save a key. `--number` narrows the choice and overrides nothing. A link is only unlinked, and a file or
label is checked to still hold the key. `account new`, `genesis descriptor`, `join`, `init`, `key import` and `signer init` refuse a directory of another
purpose, and nothing is erased or registered in one that is mixed already.

**Tests.** `cli/retirement.rs`, `cli/purposes.rs`, `erasing_a_link_leaves_the_other_name_its_key`. The earlier test of overwriting looked through a hard
link, and so asserted the bug; it now looks through an open descriptor.

**Cost.** Keys that never served stay until removed by hand, and each makes `retire` read all past committees. One file that two networks' homes reach
through a linked *directory* is still not noticed.
