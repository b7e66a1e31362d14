# A key whose file the signer had lost counted as ready

**Found by** a tester of keys, who tried to break the fix for [lost keys](lost-keys-counted-as-ready.md).

**How it showed.** Two signers, with 35% of the weight, lost their lattice key files before hybrid was even proposed. Their nodes reported ready, and the change locked in.
After a restart of the signers the chain halted at the activation.

**Cause.** A signer read its files at its start and when its keys were changed. A node took every key that it listed for one that would last.

**Fix.** A thread of the signer scans the files with the code that a node uses, and holds no lock that a vote needs. A node asks which keys a restart would lose, and does not report with those.
They still sign votes. The request is part of `keyturn-signer/2`, and no older signer is sent it.

**Test.** `a_signer_that_has_lost_a_key_file_signs_on_but_postpones_a_change_until_it_is_back`.

**Cost.** The signer lists its directory five times a second, and decrypts each key once more after its start. After its files are put under another passphrase, its node reports only once the signer has restarted.

**What is left.** If the signer or the node is of an earlier release, the lost key still counts.
