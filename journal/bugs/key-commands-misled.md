# Commands and views promised what the chain then did not do

**Found by** testers of keys, of the node's page, and of operators' tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `key register` succeeded, and the next activation erased the late key | It knew only of proposals that replace keys | It reads the committee that the pending proposal plans, and fails if that leaves the validator no keys | `a_late_key_that_the_pending_proposal_erases_is_no_success` |
| "Everyone is ready" stood below a postponement by declines | The count of the last cut-off stands until reports are due again | It does not stand once its candidate has failed | `no_validator_is_shown_as_ready_after_its_decline_has_postponed_the_change` |
| A new issuer of the network's money read as "name the asset" | That change had no present values | They name the issuer that is replaced, or say that the first asset gets one | `approvers_are_told_whose_money_gets_an_issuer_and_whom_that_replaces` |
| A signer kept a replaced key whose file was lost, and its alert | `key retire` saw only stored keys | It also erases those in memory, on the same proof | `a_signer_forgets_a_retired_key_whose_file_it_had_lost` |
| A newcomer whose proposal was made again never joined | It got another id, and `init` refused its home | `init --node` writes the id that the chain gives the home's keys | `init_gives_a_newcomer_the_id_of_its_second_proposal` |
| After a full disk, `signer init` called the directory a signer's | It left half its files | It removes them | `a_signers_directory_is_made_again_after_its_disk_was_full` |

Refusing the late registration beforehand was the first plan. But a proposal that is postponed for want of that very validator would then keep it out
for good, so the key is still registered. The state does not keep who declined, so the view names nobody until the nodes have reported again.
