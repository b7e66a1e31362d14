# `restore` left behind history that its archive had

**Found by** a tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| The certified blocks of an export's last epoch were dropped with no word. After `resume`, a lone validator made other blocks there, and receipts were void | Only ended epochs were taken, and only into a store that ended with one | A part of an epoch is taken too, and a later archive extends it. An epoch whose handover is lacking is counted in `left_out` |
| One lacking or unsigned epoch kept out every older body | The first such epoch ended the command | It goes on, and names the oldest lack at the end |
| A wiped node never got back the certificates that only its own archive had | Sync reads only peers' disks, and `restore` refused a node that had started | `restore` fills any node that has checked its past, and the gap's remedy names it |
| Certificates that the archive lost were not mended from `mend_from` | Only bodies were asked for there | Certificates are too, and are verified against the node's headers |

**Tests.** `the_unfinished_last_epoch_of_an_export_is_restored_and_a_later_export_extends_it`, `bodies_below_a_hole_are_restored_and_the_hole_is_named`,
`certificates_that_a_wiped_node_and_its_archive_have_lost_come_back_from_a_replica`.

**Cost.** A node must be stopped to get history back from an archive. It does not fetch that by itself.
