# A failed read cost signatures, or stopped a node

**Found by** a tester of operators' tools, with a disk whose sectors fail.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a read error of some seconds, a keeper lacked the last copy of an epoch's signatures for good | A file that was set aside came back only if its name was still free. One body from a peer took that name | A start takes from such a file each body that it lacks or has unsigned, and checks it against its header | `bodies_that_were_set_aside_for_a_failed_read_come_back_beside_those_that_peers_gave` |
| A bad sector in old certificates ended a running validator | It fetched the certificate again, and could not open the file to store it | That file is set aside, as one of bodies is | `old_certificates_and_caches_that_cannot_be_read_stop_no_node` |
| A bad sector in a cache stopped every start | Only frames counted a failed read as damage | Small files do too, and an unreadable cache is made anew | The same |
| A lone validator found a damaged body after its snapshot, ran on, and could not start again | Only a lost snapshot made it save its state out of turn | A lost body does too | `a_node_that_loses_a_body_after_its_snapshot_saves_the_state_that_it_still_has` |

**Cost.** Each start opens the files of bodies that were set aside, until the operator removes them. A snapshot out of turn shifts the heights of a node's later ones.

**What is left.** An unreadable head in the sealed headers, the handovers or the open epoch still stops every start, with the file's name. So does the first sector of the log, or of a signing file.
Copying such a file with zeros for the bad sector would turn this into damage that the node mends. That was weighed and not built, since an error that passes would then cost a lone validator its headers.
`known_limit_sealed_headers_that_cannot_be_read_stop_no_node` shows it.
