# A right that was withdrawn went on reading

**Found by** a tester of closed networks.

**How it showed.** An applicant read everything for up to a week after its proposal had lost its quorum. A claimant's token read for an hour after another list had replaced its grant.

**Cause.** A node let in the keys of whatever proposal was pending. A claimant's token did not name the list.

**Fix.** Those keys read only while a quorum approves, or once the proposal has locked in. `Governance::new_seats` is unchanged, since execution reads it. The token has the list's root.

**Cost.** An applicant's node pauses while approvals are lacking. Any new list ends all claimants' tokens.

**Test.** `an_applicant_reads_only_while_a_quorum_approves_it` and `a_claimants_token_ends_when_another_list_replaces_its_grant`.
