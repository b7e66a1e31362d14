# Operators approved what a lying node described

**Found by** a reviewer of the design, and shown by a tester of its sites.

**How it showed.** A validator proposed its own keys for another's seat, and its node printed the rightful fingerprint in their place. Operators
confirmed that in `schedule show` and approved. One operator then held two seats of four.

**Cause.** An approval signs an id. The words beside the id were the node's, and nothing tied them to it. The same node could hide a list of grants.

**Fix.** The schedule carries each live proposal's bytes. The command hashes them to the id and describes them itself, in `show`, `approve` and
`cancel`. `approve` signs nothing that it has not derived, so also nothing that a node calls closed. `approve --keys` compares the confirmed
fingerprints before signing, since a liar can still put a fingerprint into other text, such as an operator's name.

The id also covers the proposer's sequence number, which the state does not keep. Keeping it would change the state's hash, so the command tries
the proposer's last 4,096 numbers. For a node of an earlier release it rebuilds a change of suite or version from the fields shown, and checks that
in the same way, so a rolling upgrade can still end in a new version.

**Not built.** A prompt before signing would hang scripts that run at a terminal. Trusting the home's own node would undo what a signer is for.

**Tests.** `cli/approvals.rs`.

**Cost.** Other kinds of proposal can be shown and approved only through a node of this release. One whose proposer has since sent 4,096 messages
must be made again. Closed proposals, and the page, remain a node's word.

A later tester saw `--keys` pass for a proposal that had already activated with other keys. Nothing is signed then, but the command now fails (`a_late_approval_fails_if_other_keys_have_activated_than_it_names`).
Another saw it pass if it named only some of them (`a_late_approval_must_name_all_the_keys_that_were_seated`).
