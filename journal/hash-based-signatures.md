# Hash-based signatures

## The problem

Every post-quantum scheme in the registry was ML-DSA, so a schedule had nowhere to go if lattices were weakened. SLH-DSA rests on SHA-256 alone.
Its fast variant has five times the bytes of ML-DSA-65, takes ten times as long to verify, and sixty times as long to sign. Much code assumed that signing is free.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Rust library | `slh-dsa` 0.2 or `fips205` 0.5. Neither is audited, and `aws-lc-rs` 1.20 lacks the scheme | `slh-dsa`, which uses our `sha2`. We did not time `fips205` |
| Python library | `pqcrypto` verified a `128f` signature in 1.2 ms. PyPI's `slh-dsa` took 9.9 ms, and is LGPL | `pqcrypto`. It cannot derive a key from a seed, so loading a key signs once to find damage: 0.34 s for `128s` |
| Signing | Hedged or deterministic | Deterministic. The test can then compare OpenSSL's bytes with ours, and the simulator needs no second signer. Tokens may hedge |
| `128s` in a committee | Allow or refuse | Refuse. A block has three signatures in a row, of 224 ms each |
| A transfer's length | Keep 64 KiB, or raise it | 192 KiB in version 5. At 64 KiB, no lattice account with a threshold of 3 could add `128s`. Eight hybrid holders need 196,064 bytes |
| A control message's length | Keep 64 KiB, or raise it | Keep. It holds one validator's keys and proof in every suite, so a proposal adds fewer members at a time |

## What failed

**150 validators never began to vote.** In the timed simulator, `ml-dsa-65+slh-dsa-sha2-128f` made no block in 45 s. A node that starts asks every peer what it has signed, and asked again after
0.6 s. Signing 149 answers takes 1.5 s, on the thread that also signs votes. Now slow answers go one at a time behind votes, a peer has one place in their queue, and the wait
between inquiries grows with the signing time. We measured these changes only together.

**A wrong guess.** A panic inside the library looked as if a short key could crash a node. The test had passed a seed of the wrong length, and the library does check keys.

## Simulated cost

`keyturn-lab predict calm --suite SUITE --rate 3000 --seconds 15` simulates 150 validators with **one** core each, of which the host withholds 20%. Each row is one seed.
The processor time and bytes are those of one validator for one block.

| Suite | Blocks a second | p99, first 10 s | p99, last 5 s | Processor | Of that, votes' checks | Sent |
|---|---|---|---|---|---|---|
| `ml-dsa-65` | 1.93 | 852 ms | 851 ms | 60 ms | 15 ms | 1.26 MB |
| `ml-dsa-65+slh-dsa-sha2-128f` | 0.93 | 5,425 ms | 1,408 ms | 304 ms | 148 ms | 6.64 MB |
| `slh-dsa-sha2-128f` | 1.07 | 5,086 ms | 1,388 ms | 283 ms | 135 ms | 5.58 MB |

The runs are short, and include the inquiries after the start of all nodes. They miss the aim of two blocks a second with a p99 under 1.2 s.
That aim is for four cores, which the simulator cannot model.

## Open

- Checking votes is the largest cost, and one thread does all of it. Spreading a group over the cores is the next step.
- Nothing has run with 500 validators in these suites. The limits hold for them by arithmetic only.
- A process still names itself on a link with an ML-DSA-65 key.
- Keys of SLH-DSA in a PKCS#11 token have no test.
