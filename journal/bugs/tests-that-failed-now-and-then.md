# Tests that failed now and then

**Found by** running the process tests again and again, 32 at a time on ten cores that other work shared. Two failures were the node's: [a deadlock](read-lock-taken-twice.md), and a scrub that kept a failed upload from its next try. These were the tests' own.

| Test | Cause | Change |
|---|---|---|
| Those of `dates.rs` | A killed node under libfaketime leaves a semaphore that is named by its process id. The program `faketime` fails if it gets that id later. | They preload the library, which does not mind. |
| `a_forged_or_lost_body_is_never_served…` | It exported from a new follower that had every body, but not yet the first accounts. | It waits until the follower has no gap. |
| `a_lost_damaged_or_swapped_object…` | Its last look-up expected `pruned` at once. A node says `busy` until it has checked all that it suspects. | The first answer that is not `busy` must be `pruned`. |
| `a_key_that_the_token_has_lost…` | It read a warning of the halt as part of the JSON. | It reads the JSON alone. |
| `a_flood_of_openings…` | In half of all runs, `select!` started the payer's twelve timers before the flood signed its first 80 requests. If that took 12 s, all payments left at once, and the test ended as the flood began. | It signs those first. |
| `a_pruning_node_archives_skipped_bodies_that_its_peer_has_without…` | Once, on an overloaded machine, a reference that was never used got `pruned`. By reading, that search needs every epoch, and the test had waited only for its payment's to be archived. Sixteen copies at once did not show it again. | It waits for all. |
| `four_operators_get_from_the_ceremony…` | The manual waited for `held back` anywhere in a status, which also lists other validators that are. `resume` then came too early. | It waits for the node's own line. |
| `an_upgrade_with_kills_at_the_activation…` | Its load runs inside the process of all tests. It fell 5 and 11 s behind there, against 30 ms alone, and transfers that live for 9 s were refused. | See below. |
| `a_pruned_long_draft_is_not_paid_now…` | A command that takes 5 s timed out after 20 s. Its two relays run in the same process. | See below. |

The cause of the last two is not proved. The suspect is `fork`, which Rust uses to search a changed `PATH`, and which holds up every thread of a process of 400 MB. Tests now search the path themselves, so programs start by `posix_spawn`.

By reading, `look_up` could take over a connection whose runtime was still shutting down in the background. It now ends its runtime before it returns.

No limit, workload or seed has changed.
