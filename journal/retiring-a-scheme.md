# Retiring a scheme

## The problem

The ratchet compares NIST categories. ML-DSA-65 has 3 and SLH-DSA-128 has 1, so a suite or an account could add SLH-DSA but never drop ML-DSA, even a broken one. A freeze knew only Ed25519.
[The specification](../docs/specification/governance.md#retiring-a-scheme) has the rules, and [the runbook](../docs/weakened-scheme.md) the steps. Only one design was built, and none of the choices below rests on a measurement.

## What a retired key could still do

Setting a scheme's strength to 0 is a small change. The work was to find every other place where its key speaks alone.

| Where | What a forger would gain | Rule |
|---|---|---|
| A late validator's registration | That seat, for 24 epochs after the new scheme joined | Retiring a scheme of the suite ends the window |
| Proof of possession | A veto of anyone's new keys, by registering their ML-DSA half first | Retired keys may repeat, as classical ones may |
| Links | A validator's slot, with its earlier keys | The end of the window already rules those out |
| Proposals, approvals, seat claims, acceptances | Nothing: they need every scheme of the suite, and each activation voids the open proposals | |
| A grant of ML-DSA keys that is still unclaimed | That account | A claim needs keys of a strength above 0 |
| A joint account with an ML-DSA holder and an SLH-DSA holder | One holder's say, in a frozen network | The status is taken over all holders |
| Orders that wait, issuers, ends of holds | Nothing: the gate judges the sender in the block that executes the order | |
| The published checkpoint | Another history from the hybrid era on | Nodes write a later checkpoint, and an anchored node takes a file that names a later committee |

The joint account was the wrong guess. The plan was to keep asking about an account's one suite, that of its weakest holder. But a retirement changes which holder is weakest, and the suite is in the leaf, so it cannot follow.
An account's keys now carry their holders' suites in memory, if those differ. A snapshot has only a flag, so a start reads such keys. The first version kept only the flag in memory too. Its counts listed the account under SLH-DSA, so `schedule show` told operators that a freeze of ML-DSA would not stop it. The supply now has a count for each set of suites.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| One scheme in a proposal, or a set | A set | A weakness hits both ML-DSA sizes, and each proposal takes an epoch |
| May a scheme be frozen before it is retired | No | A freeze is only the nodes' word. Today a client proves from the keys and the committee that most accounts cannot be frozen. The price is two epochs if ML-DSA falls with no warning |
| Is a hybrid account frozen with ML-DSA | Only if Ed25519 is too | It would fare worse than an account with the Ed25519 half alone |
| A rekey between two schemes of strength 0 | Never to a stricter status | It would get round a closing, or freeze the account by a slip |
| A hold that was made before the freeze | It can be accepted | Whoever could make it could have paid outright, and its receiver relies on it |
| Retiring in the classical era | Allowed, while a scheme for votes is left | Refusing it would protect nothing more |

## How it is checked

Of 200 seeds, 18 go through all five eras. Those with no other forger get one of ML-DSA-65 from the retirement on. It forges votes, control messages and orders, but writes no fork of the lattice era.
The judge has its own table of strengths. One story caught each of five planted bugs. Python wrote the handovers of `golden/chains/written-retirement`, and both verifiers judge them alike.

Numbering the new refusals for the specification showed that those of assets had been put before `TooLittleWeight`, which moved a tag of version 4. No golden file held that ruling. A test now pins the tags.

## A trial by someone who had not written it

Five validators went through all five eras by the runbook, at four blocks a second, in a development build on a busy machine. One had a signer and a standby, and all pruned into MinIO.
Every 11 to 15 s one node, the signer, the standby or a gateway was killed. Two gateways paid from one account while it took four new sets of keys and the freeze came.
All 4,675 of their payments settled, the slowest in 2.6 s, and Python's verifier found each once in the receiver's statement. A wiped node caught up and voted, and an audit of the bucket passed at depth `transfers`.

A second network approved the retirement of each of its two schemes at once, and the first voided the second. It also lost a validator's keys to the retirement and granted new ones,
had all nodes killed at the switch to SLH-DSA alone, and then added a validator that was restored from the archive. All 3,750 transfers settled.

No rule broke. What was wrong was what people were told:

| Found | Cause | Now |
|---|---|---|
| A freeze's count left out a joint account, and all money but the first asset's | The supply had one suite for each account, and one balance | It counts by asset and by the holders' suites |
| `key register` took `slh-dsa-sha2-128s` for a validator | The chain takes a key of any scheme that its version has | The command refuses a scheme that cannot vote, or is retired, before it makes a key |
| An audit with the hybrid era's checkpoint said only "Anchored" after the retirement | Only nodes knew which checkpoint is late enough | Audits use the same function, and say that it is too old. Clients [followed later](#checkpoints-that-are-too-old) |
| A gateway's median payment took 1.0 s after its rekey to `slh-dsa-sha2-128s`, and 0.29 s before | Each bulk waits for that scheme's slow signature | The runbook tells gateways to take `slh-dsa-sha2-128f` |

## Checkpoints that are too old

Clients said `anchored` whenever they had a checkpoint. We had guessed that they could not tell an old one, since they skip the committees before their anchor. That was wrong.
Only the eras after the checkpoint matter, and a client starts at its anchor only if that descends from the same checkpoint, so the anchor's file has those eras. The fix stores and fetches nothing new.

The same wrong answer had three more forms. A classical checkpoint stayed `anchored` after the first migration. An audit warned in its text while its JSON said `"anchored": true`.
And an audit of a range that ended before the retirement ignored it, though it had verified every handover. `CheckpointStatus` now decides for all of them, by the function with which nodes choose the checkpoint to publish.

| Question | Chosen | Why not the other |
|---|---|---|
| Fail, or warn | Warn, and say `unanchored` | A retirement would stop every running gateway at one block, and a client with no checkpoint at all works |
| Judge the checkpoint's committee, or every era since | Every era | A network can leave the checkpoint's scheme for one that is later retired. A forger then starts there |
| Does a remembered committee with the new scheme make up for an old checkpoint | No | It does protect a client that followed in time. But nothing shows that the client did, since a forger can write a migration too |
| A classical checkpoint on a network that is still classical | Anchored | No better one exists, and it guards against stolen keys of earlier committees |
| Does `receipt verify` read the remembered anchor | Only to judge the checkpoint, and only one that descends from it | A forged receipt never shows the retirement. Any other anchor may be forged, and could make a good checkpoint look old. Python's `Verifier` has no state directory, so only `client.verifier` knows what its client knows |

That fix went too far in one place. Once a client remembered the later eras, `checkpoint prove` called its checkpoint too old and its proof `unanchored`, while `checkpoint verify` called the same file anchored.
A hash path rests on no key, so both now say `anchored`. The test is `no_checkpoint_is_too_old_to_prove_a_block_by_hashes`.

One part has no fix. A retirement is a fact of the history after the checkpoint, which is just what the forger writes. It can leave the retirement out, and its history then looks like that of a network which never had one.
A limit on a checkpoint's age would not tell the two apart, and would call good checkpoints old. Only news from outside the chain can, and that news is the new checkpoint.

`test_five_eras.py` takes a real network through all five eras. It gives six verifiers a checkpoint of each era, and those on both sides of the least height.
