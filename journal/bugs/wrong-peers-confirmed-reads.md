# The wrong peers confirmed that a read was current

Three finds gave a balance from before a receipt, or 404 for a settled payment.

| Found by | Who confirmed the read | Fix | Test |
|---|---|---|---|
| A tester of the known issues | Machines that their validators had left, at their old heights | A height counts only from that seat's last move on. Only the process with the seat can name such a one | `a_machine_that_its_validator_has_left_confirms_no_read` |
| A tester of the core | One faulty validator that had dialled a follower, and so was half of its peers | Only the operator's `peers` count toward that half | `validators_that_a_follower_has_not_listed_count_only_by_their_weight` |
| A tester of the core | A forger of genesis keys, which had linked to a new node before that knew a later committee. It kept its standing for the 30 s of grace | A node with no state gives no grace | `a_node_with_no_state_gives_old_keys_no_grace` |

Each test failed before its rule was in place.

We weighed giving grace only to the keys of the committee just before. With short epochs, two handovers can come before all links are proved again, and honest links would then drop.

**Cost.** Just after a seat has moved, its validator confirms no read until it has signed a commit. A follower whose listed validators are all down needs a third of the weight.

**What is left.** A vacant seat has no height to go by. Forged genesis keys could also [get the true validators banned](ban-outlasted-the-forger.md) from a new node's sync.
