# A record vouched for keys that had signed elsewhere

**Found by** a tester of operators' tools, as two forks with no `resume`.

**How it showed.** A third of the weight lost its machines in a halt, and the backups of its keys went onto others that had an intact record:
- The validator's own first machine, whose keys had been replaced since.
- A follower of an earlier release, or a home that such a release's `init` had made. Both have an empty record.

**Cause.** A record named its keys only while it was empty, and only if this release had made it. Otherwise it vouched for any.

**Fix.** An earlier release's empty record counts as an unused copy, as its empty guard already did. And `signing.keys` lists the keys that were made beside a record or guard, or were there while it held the seat.
If the seat has none of those, and none that has signed the record's last vote, the record is lost.

**Wrong guesses.**
- The chain alone shows that the keys have changed since the record's last vote. But it shows the same for an intact node that was down over its own rotation, and that one must not need an operator.
- Reading the list once, at the start. A key that was made later, lost, and put back to end a halt would then have held its node back. So the node is told of each change.
- Keeping the list in the record's label. A command cannot write that while the node runs.

**A tester of the first fix** broke it in seven ways.

| Find | Change |
|---|---|
| A fork: it spared a process that had followed the chain into the new seat, but one that was cut off only replays that handover | Nobody is spared. A node does not report such keys ready |
| A fork: a node that was cut off still said that it voted, and so listed keys that it was given | It lists them only after a barrier |
| Three forks: an earlier release's record, its guard, and a new signer beside an old record had no list, and vouched for all | With no list every key is strange |
| Two halts: a key was put back after an upgrade, or made under an earlier release | A key that has signed the last vote always counts. The node verifies that, since a signer does not know the committee |
| A halt: a newcomer of an earlier release was upgraded just before its seat began | Its empty record serves a seat that begins while the node runs |

**A tester of the second fix** found six more.

| Find | Change |
|---|---|
| Two forks: replaying an earlier seat made a process forget which keys it was made for, or that one was strange | It forgets that only when it votes, or marks its record |
| A fork: a node with an empty signer passed its wait, and voted as soon as keys were imported | It asks anew |
| A halt: keys that were made before there was a list were strange | Making a key begins the list |
| A key that was imported into a voting signer never took the seat | The node vouches to its signer as it does for files. The signer's own rule is deleted |
| A halt: a node was upgraded three blocks before its rotation | It lists its keys while it still waits to vote. One that is down over the handover looks like the old machine, and stays held back |

A script of an older bug then showed that a wiped node, resumed at its own rotation, was held back again one block later. Its operator's word now outlasts that handover.

**A tester of the third fix** found three more.

| Find | Change |
|---|---|
| A fork: a pending key was listed on the old machine too, if it was put there while that still voted | A key outside the seat is listed only when this node is due to report it ready, or together with the seat's keys after an upgrade or a move |
| A replacement that an earlier release had made beside a keyless node was never reported ready | The same rule lists it, with no need for the seat |
| A halt: an upgraded signer that serves an old node lists nothing, so a standby that takes over just at a rotation is held back | None. An old node passes no barrier, so the signer cannot tell it from one that is cut off, and listing on its votes had forked before |

I expected that a key takes the seat only after some node has reported it. A replacement does not need that, if the others are enough.

**A reader of the manual, and a tester of the core,** found one each.

| Find | Change |
|---|---|
| An old machine voted in a halt if only one key of a hybrid pair had been rotated elsewhere | One strange key is enough. It had taken all |
| A halt: an upgraded node's own old key was strange, if it had stored any handover since its last vote | A start loads the committees back to that vote, which can be verified only under its own |

**A tester of the fourth fix** showed that it was too wide in one place, and too narrow in three.

| Find | Change |
|---|---|
| A fork: an upgrade or a move into a signer still listed every key at hand | That exception is deleted |
| Three halts: a key that came after its report, one whose node was down while that was due, and a late key were never listed | A key that the validator itself has registered is listed at once. Only a replacement waits for its report |

**A tester of the fifth fix** found two halts and a fork.

| Find | Change |
|---|---|
| A lone validator halted if it was upgraded, or moved into a signer, after its own replacement had locked in | None. I listed keys that have locked in, and undid that when a second reader objected. An old machine that is given them just then has the same disk, so it traded a halt for a fork |
| A node that waited for a late key never listed the one in its seat | It does |
| A fork: an old home that had made a replacement's key, which then moved elsewhere, vouched for it | `key replace` lists nothing. I first left this, to spare a node that is down over its own replacement, and the next tester rightly put safety first. A signer still lists every key that it makes, since it is not told what for |

**What is left.** If two machines have had the key, and the old one made it or ran while it was registered or due, its disk is just that of the only holder after a power cut, which must resume by itself. So that has no fix.
An earlier release's empty record can still be fooled by a handover that its node only replays.

**Cost.** A key that was made elsewhere, or by `key replace` in files, and is not in a running node between its registration and its start, or from a replacement's report on, needs a moving chain or `resume`. So does a node that was down over both its upgrade and the start of a new key.

**Tests.** `a_record_does_not_vouch_for_a_replacement_that_it_made_and_another_machine_used`, `a_node_that_waits_for_a_late_key_lists_the_one_that_it_has`,
`a_node_lists_a_key_that_its_validator_has_registered_though_no_report_is_due`, `an_old_record_does_not_vouch_for_a_hybrid_seat_that_kept_one_of_its_keys`, `an_upgraded_node_resumes_though_it_has_stored_a_handover_since_its_last_vote`,
`a_record_does_not_vouch_for_an_imported_key_that_another_machine_reported_ready`, `a_node_that_has_lost_its_keys_takes_the_seat_with_imported_ones`, `a_key_is_listed_only_if_it_is_claimed_from_before_a_barrier_until_after_it`,
`an_old_record_does_not_vouch_for_a_key_that_was_made_and_used_elsewhere`, `a_record_does_not_vouch_for_keys_that_took_the_seat_while_it_was_away`,
`an_imported_key_is_strange_until_the_node_that_is_served_vouches_for_it`,
`an_unused_record_that_has_only_replayed_its_seat_vouches_for_no_later_one`, `a_process_asks_anew_when_its_empty_signer_gets_the_keys`, `a_key_that_is_on_no_list_counts_only_if_it_has_signed_the_last_vote`,
`an_earlier_releases_empty_record_serves_a_seat_that_begins_after_the_upgrade`, `the_empty_record_of_an_earlier_release_counts_only_at_the_first_block`.

**Expected to fail:** `known_limit_a_node_that_is_upgraded_just_as_its_key_rotates_resumes_a_stall`, `known_limit_an_earlier_releases_empty_record_serves_no_seat_that_it_only_replays`.
In each, the core gets the very inputs of another run in which it must do the opposite: those of the old machine, and those of a newcomer that was upgraded before its seat began.

`known_limit_a_lone_validator_that_is_upgraded_after_its_replacement_has_locked_in_goes_on` and `known_limit_a_record_does_not_vouch_for_a_key_that_has_voted_here_and_then_elsewhere` run on real processes.

A tester disputes two of these limits. A new signer could take over the list of the home's record, which is untried. And the rule for an earlier release's empty record is a choice: it accepts a rare fork, so that an upgraded newcomer needs no operator.
