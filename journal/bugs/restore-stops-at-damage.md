# `restore` stopped at damage that need not have stopped it

**Found by** a tester of its fixes, and the last two rows by trying an `export --from`. Nothing was lost, but the node stayed without what the archive had.

| Damage | Cause | Fix |
|---|---|---|
| The file of handovers is cut, gone, or has a zeroed sector | The store refused a file that ends before its synced mark, also when it was opened to be mended | It opens with a stand-in for each lost committee, from the archive or from a search of the file. A handover is written only once the node's own header and seal prove it |
| A sealed epoch that the archive lacks has rotted | The error came before snapshots and bodies were taken. This came with the fix that keeps later headers | `restore` takes all of the other epochs, and then fails |
| Neither has the genesis accounts | The same | The same |
| The archive begins above the node's end | It failed on a handover, with a message that suggested a forgery | It names both heights |

**What was not chosen.** `committees.cache` has an outline of each committee, and would have been less code. But an operator may remove a cache.

**Cost.** None on a home with no damage.

**Tests.** `a_file_of_handovers_that_was_cut_zeroed_or_removed_is_restored`, `bodies_are_restored_beside_rotten_headers_that_the_archive_lacks`,
`an_export_from_a_later_height_extends_and_mends_a_node_that_has_the_blocks_before_it`.
