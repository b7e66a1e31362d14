# A guard did not know whose votes it held

**Found by** a tester of operators' tools, in three ways.

| How it showed | Harm |
|---|---|
| A validator had left, and its spare signer got the backup keys of one that had lost its disk | The guard had signed at three heights, so it vouched. The node resumed a stall by itself, and the chain forked |
| A node had another validator's `signer.json` | In a halt it won that signer, and wrote its votes into its own record. Peers then dropped it for bad signatures, also after the slip was put right |
| A removed validator's node ran on, and its operator's new one named the same signer | The new one stood by for good, with no alert |

**Cause.** A signer was bound to a network, but not to a validator. A node relabelled whatever votes it was given as its own.

**Fix.** A node names its validator when it asks to be served. The guard writes that down before its first vote, and from then on refuses any other, before it believes or gives anything. The node's status has the cause.
A guard with votes and no name, as an earlier release leaves it, is covered by [the list of its keys](record-vouched-for-any-keys.md).

**What lost.**
- Binding at the first request. A node with the wrong file could then lock the right one out of a new signer.
- Freeing a signer once its last key is retired. It would spare a returning operator one command, but needs a way to drop votes, and a rule for the old node. A removed validator's id and keys never come back, so its signer need not.
- Verifying the guard's votes in the node. A standby that lags does not know the keys that signed them.

**What is left.** A signer or node of an earlier release names no validator. The finder's script for the third case still fails, since it wants the new node served. That node now gives the cause and the remedy, and raises `KeyturnNotVoting`.

**Cost.** One more write of the guard, once. A tester of the fix found that on a full disk that write stopped the signer, so its failure now only warns. Using a signer again takes `signer reset-guard`.

**Tests.** `crates/signer/src/owner_tests.rs`.
