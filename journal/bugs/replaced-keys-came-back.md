# Replaced keys got accounts by four further ways

**Found by** a tester of wallets, and a reader of the known limits.

**How it showed, and why.**

1. `account rekey --keys` gave an account its replaced keys back, on the command's own advice. The file `prepared` is in every backup that the guide asks
   for, and Python neither read nor removed it.
2. A drafted opening was checked only when it was drafted, since "new keys" meant a rekey or a claim.
3. Python looked only for a holder's lasting account in the first asset.
4. A copy of a rekeyed wallet's `account.json` showed nothing on another network.

**Fix.** `prepared` also lists the keys that the wallet had before. It counts only while the account has some of those, or its first keys, so a rekey
always goes to newer keys, and no copy of the note needs removing. Python keeps the same note, and checks it against the very keys with which it signs.
Signing and submitting check an opening's holders, and Python tries both kinds of account in every asset, also in `submit`. A wallet that makes later keys
writes `replaced` into its `account.json`, which earlier releases ignore.

Reading the account's past rekeys from its statement would need no note. But nodes prune, and a rekey that races a thief must not wait for an archive.
So Python does that only for keys that it did not generate. Its first fix took any key that the wallet lacked for a new one, but noted it only in memory.
A tester then brought an erased key back from a backup, and had a really new one refused in a second process.
The next try compared whole sets of keys, and so passed one key of a replaced hybrid pair.

**Tests.** `test_new_power.py` takes both clients through the same cases.

**What is left.** A copy of `account.json` from before the rekey still passes on another network
(`known_limit_a_copy_from_before_a_rekey_on_another_network_gets_no_account`). Naming the network in the file does not close that: wallets are made with no
network, and those of a genesis before there is one. The copy's bytes and the second network are the same whether or not the wallet was rekeyed on the first, so no check can tell.
Keys that had no account of their own, and held another for a while, [are now found in its statement](former-holder-came-back.md).
