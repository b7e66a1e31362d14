# `schedule check`, `show` and `wait` told what would not happen

**Found by** a tester of the schedule.

| Seen | Cause | Fix |
|---|---|---|
| `check` passed while 30% of the weight could not open its registered key | Only that node knew | It tells its peers, and `/v1/validators` shows it |
| `check` passed behind a pending proposal that would void the change | It did not look | It is refused, by the ledger's own rule |
| A replacement of keys was said to be voided by a migration that it goes before | The view lacked the rule for urgent proposals | The view asks the function that the ledger runs |
| The late-key window was shown as open after a change of suite had ended it | It came from the present committee alone | It ends with a pending change of suite |
| `wait` never ended once its proposal had dropped out of the list of closed ones | "Not closed" was taken for "live" | It fails once the proposal is neither |

A node says that it lacks a key with a new code in the message that already gives its reason for not voting. Earlier releases pass over that code while they see
the node vote, so no new message was needed. `check` waits up to 5 s for the flag to clear, since a node needs a moment to find a new file.

**Tests.** `check_names_a_node_that_cannot_open_its_registered_key_and_a_proposal_in_the_way`, `wait_ends_once_the_schedule_no_longer_lists_its_proposal`,
`the_view_does_not_doom_new_keys_that_go_before_a_migration`, `the_view_ends_the_window_with_a_coming_change_of_suite`.

**Cost.** A node hashes its own keys once a block. The flag does not say which scheme it lacks, so `check` can also fail for a key that this step does not need.
