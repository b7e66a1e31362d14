# A bad sector stopped a node, and found damage was forgotten

**Found by** testers of disks, of upgrades and of the manual, and by the tester of the scrub.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One unreadable sector stopped a node at every start, or its body was never fetched | No caller took a failed read for damage | The read itself does, after a second try. A file of bodies whose heads cannot be read is set aside, and one of guides is dropped | `a_node_fetches_again_what_its_disk_cannot_read` |
| Damage raised no alert | Nothing counted it | `keyturn_disk_damage_total` raises `KeyturnReadErrors` | The same, for the counter |
| A restart forgot a damaged body | It was noted only in memory | `suspects.cache` names the bodies that a start reads again | `a_restart_remembers_a_damaged_body_far_from_its_files_end` |
| The repair of a snapshot that release 0.3 had archived was never read | Only a manifest named its folder | The reader works the block out from the headers | `the_repair_of_a_snapshot_in_the_old_layout_is_found` |
| The scrub missed rot in the heads of open files | Reads use the heads in memory | It writes such a head again | `a_head_that_rots_in_an_open_file_is_mended_before_the_next_start` |
| A pruned node set its only snapshot aside, and took no other before its restart | Only work made one due | It takes one with the next block | `a_pruned_node_that_loses_its_snapshots_takes_another_with_the_next_block` |

A frame that cannot be read at a start stays in its file. Taking it for a torn tail would let a passing fault cut the file.

**A wrong first fix** counted every failure under the accounts' keys against the snapshot. A full disk would then have cost a sound snapshot, or been blamed on a peer.

**Cost.** A node that restarts from a snapshot out of turn takes later ones at other heights than its peers.

**Still open.** A head among the handovers that rots while the node is stopped ends its start, until `restore` or a good copy mends it. The store needs every committee to expand its headers before it can ask a peer. `known_limit_a_store_opens_with_a_damaged_head_among_its_handovers` shows it.
