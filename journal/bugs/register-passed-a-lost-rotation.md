# `key register` passed a lost rotation while the node was down

**Found by** a tester of the core.

**How it showed.** On version 6 a validator rotated, its node stopped after the cut-off, and the new key's file was lost. `key register` succeeded and did nothing, and the lost key took force.

**Cause.** [Version 6 keeps such a key out](declined-keys-took-force.md) if the node declines it, or is silent and another key is registered. The command took that for granted, though a node that is down declines nothing.

**Fix.** The command succeeds only once the chain shows one of the two. It gives a running node 20 blocks for that, and then fails and says to start the node or put the file back.

**A hole in it,** by a further tester: before the cut-off the lost key is only registered, and the command passed. It now fails there too if the node does not vote. A node that stops after the command can still have the key take force, and a follower that cannot see the node lets it pass.
Both are so since the lost key stays registered, which `known_limit_a_lost_rotation_is_withdrawn_once_register_passes` shows.

The command also passed if its registration committed in the epoch's last block, since the lost key was then already in force. It now fails while its own key only waits beside a lost one in force.

**Tests.** `register_passes_a_lost_rotation_only_if_the_node_has_declined_it` and `register_passes_no_lost_rotation_of_a_stopped_node_before_the_cut_off`. `register_fails_if_the_key_in_force_is_lost_and_its_own_only_waits` makes the last state without that race.
