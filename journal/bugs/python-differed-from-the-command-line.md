# Python stopped, hung or erred where the command line did not

**Found by** testers of wallets and of unchecked promises, and by fixers who met the same mistakes in Rust.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Before version 5, a wallet could pay no further reference once nodes had pruned one of its orders | It kept no record any more | It reads and writes [the command line's](wallet-stopped-at-pruned-orders.md) | `test_a_wallet_pays_on_from_the_record_that_either_client_has_kept` |
| An old `checkpoint=` hid a newer file | It took the first that was given | Both count | `test_a_given_checkpoint_counts_together_with_the_one_beside_the_genesis` |
| A stranger's rejected acceptance verified as another's rejected payment | The pledge's names counted whatever the outcome | They count only if the chain has checked them | `test_a_rejected_acceptance_proves_nothing_of_the_payment_that_it_names` |
| The repeat of a pruned hold was a `Conflict` | With another count of blocks, the log shows another id | With no receipt the result is unknown. A rekey seemed to have the same fault, but its id leaves out the proof | `test_a_repeated_hold_is_no_conflict_by_the_log_alone` |
| A thread got another's `Timeout` | A group shared its leader's error | Each goes on alone for the rest of its own time | `test_a_call_outlasts_the_timeout_of_the_one_that_leads` |
| A forked child hung in the token | It inherited a lock of the token's library | A fork waits until no thread is in there | `test_holders_who_share_a_token_each_sign_with_their_own_keys` |
| A list of grants in UTF-16 was refused | Only UTF-8 was read | The byte order mark names the encoding | `test_a_list_of_grants_is_read_in_the_encoding_that_its_mark_names` |
| A dated account's change of keys could not be withdrawn | Every cancellation needed a `created` | One from a draft has just the name that the draft had | `test_a_dated_accounts_change_of_keys_is_withdrawn` |
| `look_up` failed on a payment that the log proved | It could return only receipts | It returns the log's entry | `test_a_look_up_gives_the_logs_entry_of_a_pruned_payment` |

**Cost.** Before version 5, each call rewrites the record, at 57 bytes for each order that the account has sent.

**What is left.** Python notes no order before its receipt. So if a call is killed, and nodes prune its block before the next call, the wallet stops with
`pruned` (`test_known_limit_a_wallet_pays_on_though_a_lost_answer_is_pruned`).
