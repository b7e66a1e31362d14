# A node keeps the hashes of lattice keys

**Problem.** Verifying was 91 of the 124 µs that a node of 0.4.1 spent on a lattice payment. ML-DSA first hashes the public key of 1,952 bytes, and then the message behind that hash.
FIPS 204 lets a caller do both, and hand over the result, *mu*. The first hash is the same for all of an account's payments.

| Option | Time, relative to the plain call | Why, or why not |
|---|---|---|
| **Mu through AWS-LC's C interface, with a table of keys' hashes** | **0.91 to 0.92** for 100,000 senders by Zipf's law, and 0.96 to 1.00 if every sender is new | The same library and arithmetic. It takes one unsafe function |
| The hash kept in the ledger, beside each key | 0.89 at best, by an earlier trial with every hash at hand | 64 bytes more for each lattice account, and the hash must pass through every caller of `Checks` |
| mldsa-native-rs 0.0.1-alpha.6 | 0.86, by the same trial | An alpha, and a build would need libclang |
| A kept matrix, as rscrypto's prepared keys have | About 0.5, by the same trial | It needs Rust 1.100 and is unaudited, and a key takes 36 KB. AWS-LC has no call for it, and we write no primitive. This is the gain that is left |

The first row is from `cargo run -p keyturn-accelerator --example lattice_cost`, run three times. Each figure is the median of 15 rounds, in which both calls verify the same 1,000 signatures in turn.
The machine was busy, so single rounds lay between 0.75 and 1.16. The table starts empty there, so a node that has run for a while finds more of its keys.

**The table** has 131,072 slots, and each key has one. A slot holds the hash and a tag, which is SipHash of the key with 128 bits of output under a secret of the process.
Comparing whole keys would take 2 KB a slot. A public tag would let an attacker keep throwing out a busy sender's hash. A flood of new keys costs what it did before.

**What it costs.** The project had no unsafe code, and now has one function. It lies in the accelerator, so votes, clients and audits still use the safe call alone, and an audit would notice a wrong verdict.
A seeded test holds both calls to the same verdicts on spoilt keys, signatures and messages.

**A wrong guess.** We expected new senders to cost more than before, since the hash is then made by a portable SHAKE, and the tag is wasted. They did not, within the noise. We did not trace why.
