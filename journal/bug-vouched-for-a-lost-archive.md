# A node vouched for an archive that it knew to be gone

**Found by** the tester of the fixes to history. The fix for pruning the last copy had brought it in.

**How it showed.** A node showed that its archive was lost, and a peer with no archive went on to prune the last copy on its word.

**Cause.** What the node told peers was set after each success, and nothing took it back.

**Fix.** When the archive is out of reach, the node claims none of it until it has looked it over again.

**Test.** `a_node_whose_archive_is_gone_lets_no_peer_prune`.

**What is left.** An object that is lost unnoticed is vouched for until a read, a start or the scrub finds that.
