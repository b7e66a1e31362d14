# A transfer with no reference paid again once its note was gone

**Found by** a reader of the journal, who showed it with a script. A job in a container failed in doubt, and its repeat had no note of that. A reader that died with the report in its pipe did the same.

**Cause.** Each run drew a random reference, and only a local file tied it to the next run.

**Fix.** A wallet derives the reference from the payment. The chain then refuses a repeat, and the command fails with `duplicate`. After a rejection, or a hold that ended unpaid, it derives the next one. `--again` draws a random one, as before.

| Option | Verdict |
|---|---|
| Demand a reference unless at a terminal | It breaks every script, also those that pay once. A container may have a terminal too |
| Search the statement for an equal payment | It misses one that is still on its way, and needs old blocks |
| Derive the reference, and report a repeat as a success | A script that means a second payment would believe that it has made one |
| Derive it, and fail on a repeat | Chosen. Only the runs that are truly ambiguous stop |

**Cost.** A script that pays the same twice needs `--again` or references. Two equal runs that overlap on different machines make one payment, and both can report it.
The run reads the account's orders from before protocol version 5, as one with a reference does. If those are pruned it needs `--again`.

A tester of payments found that the first version called an expired hold made, and that after the raise its note blocked `--again`.

## Two runs that both report the payment

A run takes a receipt for its own only if that is of the very order that it signed. Runs on different machines differ only in a random remainder of the last valid height, which is one of 76 with the default window.
If they draw the same, they sign the same bytes, and each sees just what it would see alone. So only more randomness in the order can tell them apart.

| Where it could go | Verdict |
|---|---|
| A random memo | Tried. No pair of 40 then reported one payment twice. But the retry under the printed reference got `conflict` for a payment that was made, which invites a second one. The command could learn to ignore that memo, but gateways and clients of 0.4.0 cannot. Nor does it help before version 5, or beside the user's own memo |
| The signature | Ed25519 has no randomness, and receipts have no signatures from version 3 |
| A far last valid height | A payment in doubt would stay so for days |
| A first order that locks the payment | It costs a block and a rejected entry each time, and nobody can tell a dead holder of the lock from a slow one |

## What replaced it

Release 0.5.0 takes the first option, with no exception for a terminal: a payment needs `--reference` or `--again`. No derived reference can tell a repeat from an equal payment, and each guard on top of it had a hole of its own.
At a terminal a drawn reference would have been handy, but a job under `docker run -t` that 0.4.1 refused as a duplicate would then have paid again. The derivation is deleted, with its checks in drafts. The notes of unfinished runs stay, for `--again`.

**Test.** `a_payment_with_no_reference_is_refused_unless_each_run_is_to_pay`.
