# A flipped bit made a key file another key

**Found by** a tester of damaged files.

**How it showed.** The node said `missing key`, and named no file. Every 32 bytes are a valid seed, and AES-CBC has no integrity either.

**Fix.** A new key file starts with a line that gives its public key's fingerprint, and both readers check it. RFC 7468 allows text before a block, so the
file is still PKCS#8, and OpenSSL and earlier releases open it. PKCS#8's own field for the public key was the other choice, but it makes the structure
version 2, which not every library reads.

**Tests.** `a_flipped_bit_never_reads_as_another_key`, in Rust and in Python.

**What is left.** Files of earlier releases have no such line until their key is rotated or encrypted. Nothing rewrites them, since that would only vouch for
whatever they hold by then.

## A backup from before a rekey: no fix exists

Such a backup cannot reach the money. It holds exactly what a thief of the old keys holds, and the purpose of a rekey is that this is no longer enough. New
keys that were derived from the backup, or made ahead and kept in it, would be the thief's too. Refusing to send until a second copy of the new keys exists
would prove only that a directory exists, and would stop every script that rekeys today. So `account rekey` saves the keys first, and says to back up.
A rekey can now [take two steps](../safe-defaults-for-clients.md#a-backup-before-a-rekey), with a backup between them.

The first form of those steps had two traps, which a second reader found. Dropping `--prepare` from the first command, the natural way to go on, made
other keys, which the backup lacked. And repeating an earlier rekey's `--keys` gave the account its replaced keys back. Both came from a wallet that did not
know which of its keys were waiting, so it now notes them in `prepared`. At a terminal the plain command takes both steps, and asks between them.
Scripts and Python's `rekey` can still take one step, since nobody is there to ask. Python's `Wallet.prepared` does not read that note, so its caller's reference is what makes a repeat harmless.
