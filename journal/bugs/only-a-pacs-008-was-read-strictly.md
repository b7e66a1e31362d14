# Returns and recalls lacked the checks of a pacs.008

**Found by** testers of credit transfers, of public samples, and of what the system assumes about the outside world.

**How it showed.**

- A pacs.004 that a camt.054 only quoted was paid, and so was one that was due in 30 days.
- Two equal returns with no `RtrId` both got `ACSC`, in one message or in two, and one was paid.
- A recall got 400 for its second transaction, and its first was delivered. A transaction's own `Assgne` was passed over.
- A valid recall got `ACTC` and arrived unreadable, since its rewriting multiplied its namespaces.
- A supplement lost `xsi:type` and the namespaces of its values, a Windows line end gained a character, and Latin-1 could arrive garbled.

**Cause.** Each kind had its own path. A return's commitment leaves out the group header, so with no `RtrId` nothing told two apart.

**Fix.** [One path](../one-path-for-messages.md). A missing `RtrId` is filled with the `MsgId`. What cannot be delivered with its meaning gets 400.

**Not done.** Adding the `MsgId` to the commitment by another rule would make receivers of 0.5.0 blank the return. Keeping `xsi:type` would not help either, since those receivers drop it.

**Cost.** A return with no `RtrId` that is resent under a new `MsgId` now counts as another return. So it does at a copy of the gateway that still runs 0.5.0.

**Still open.** A return with no `RtrId` that 0.5.0 made has no `MsgId` in its commitment, and its letter is sealed for the other bank. So an equal second one still passes for its resend. A conflict there would tell a true resend that another return has settled.

**Tests.** `a_message_of_any_kind_is_taken_only_alone_and_in_a_plain_envelope`, `a_message_with_a_fault_in_any_transaction_sends_none`, `each_return_that_is_called_settled_has_moved_its_own_money`,
`a_quoted_answer_accepts_nothing_and_a_message_with_its_outcome_keeps_its_status`, `a_document_is_delivered_with_its_meaning_or_not_at_all` and `release_0_5_reads_a_return_with_no_id_and_its_own_are_recognised`.
