# `restore` and `export` failed on usable data, or left a node that could not pay

**Found by** testers of archives, of operators' tools and of power cuts.

| How it showed | Cause | Fix |
|---|---|---|
| `restore` stopped at a rotten snapshot in a bucket | A store with checksums reports rot as a failed request | An object that fails while the store answers is passed over, unless a start needs that body |
| It wrote back all pruned signatures | It knew only `body_blocks` | Below `signature_blocks` it takes only lacking bodies, without signatures |
| It succeeded, and the log of references stayed damaged | It skipped a segment of which the node held more than the snapshot names | It mends what the archive has, and reads that back |
| It succeeded, and the node never got the rest of its log | The rebuild began at the block of the last entry, which was pruned | The rebuild keeps intact pages, and goes on after any snapshot whose log has that size |
| One bit in a copy's `genesis.json` stopped it | That file has no checksum, and was the only test | The objects' own preambles decide |
| A writer that was killed locked everyone out of a new archive | Its draft `genesis.json#1` passed for a stranger's file | Drafts count as the archive's own |
| An export stored no body of a node that ended below the archive's headers | It asked for blocks above the node's last | It stops at the node's last |

**A wrong first fix.** I first limited every request to the height that the node had shown at the start. The node's headers may be a block longer by then, so exports of an open epoch sometimes lacked their last body. The new tests caught that. They also caught a restore that left signatures out above the snapshot that it had fallen back to.

**Tests.** `crates/keyturn/tests/cli/archives/recovering.rs`. The rebuild's two new ways have no test in the repository.

**Still open.** `restore` fails for bodies that lack only their signatures, though the node can start. Testing for bodies alone ends that, but the archive's simulation requires every signature after a success, so that change was taken back.
