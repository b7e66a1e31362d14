# `restore` stops at two kinds of damage

**Found by** a tester of its fixes. Nothing is lost in either case, but the node stays without what the archive has.

| Damage | Cause, by reading | Test, expected to fail |
|---|---|---|
| The file of handovers is cut, or has a zeroed sector | `Handovers::open` refuses a file that ends before its synced mark, also when it is opened to be mended | `known_limit_a_file_of_handovers_that_was_cut_is_restored` |
| A sealed epoch that the archive lacks has rotted | `mend_headers` returns its error before snapshots and bodies are taken. This came with the fix that keeps later headers | `known_limit_bodies_are_restored_beside_rotten_headers_that_the_archive_lacks` |

**Open.** No fix has been tried.
