# An export replaced, cut or left out good objects

**Found by** testers of archives, and one who ran the scripts of earlier bugs again.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An export from a lying node wrote over every good handover, and exited with 0 | The writer took any object that differed from its own bytes for the damaged one. A node has verified its bytes, but an export has not | An export fails where it would replace an intact manifest. It also holds each committee against the header that names it | `an_export_from_a_lying_node_replaces_no_intact_object`, `unverified_headers_replace_a_damaged_manifest_and_no_intact_one` |
| An export that ended at a change of committee lacked that handover, so `restore` left its last epoch out | It copied the handovers that start in its epochs, and not the one that its last block calls for | It copies that one too | `an_export_that_ends_at_a_change_of_committee_restores_whole` |
| An export job of release 0.2 cut the only copy of an epoch off at a damaged frame | Release 0.4.0 dropped the lock that kept such a job out | A node takes the lock again, if the directory has the old layout and release 0.2 can read the genesis | `a_node_keeps_release_0_2_out_of_a_directory_in_the_old_layout` |

**Cost.** Such a directory cannot be unmounted while its node runs. The lock holds only while a node runs, since nothing else can stop that release.
