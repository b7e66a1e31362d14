# The second verifier

**Problem.** One implementation cannot show that the specification is enough, or that its own tests expect the right
things. So the Python verifier and the golden chains were written from the documentation and a running node, and the Rust
was opened only once they passed. Later changes, made with the Rust in view, are listed under *What it found*, apart from
test accounts and a verifier that stays stopped after a fork.

**ZIP-215 with no primitive of our own.**

| Option | Verdict |
|---|---|
| OpenSSL's or libsodium's verifier | Neither uses the cofactor, so one validator could make a certificate that nodes accept and Python refuses |
| Bindings to a Rust ZIP-215 library | Not a second opinion |
| Curve arithmetic in Python | A home-made primitive |
| libsodium's point addition and multiplication | Chosen |

libsodium multiplies only points of the prime-order subgroup, but adds any two encodings of curve points. Three doublings
clear the cofactor first, and `[8S]B = [8]R + [k][8]A` is the same equation. It passes the 196 public edge cases. All of
those are valid, so the golden chains add invalid ones, and valid ones under an honest key.

**Checking the checks.** Each of the verifier's 68 `require` calls was disabled in turn. The offline tests missed ten, on
genesis and on the shapes of keys and committees. Eight got golden cases, one was redundant, and one is covered by a network
test. Then 20,000 golden files, each with one byte changed, added or removed, went to both verifiers. They agreed on all but
three.

**What it found.** No difference in any hashed or signed byte: the first run against a node passed.

- The three: the Rust reads scheme names in `genesis.json` in any letter case and with spaces around them, which the
  specification did not say. It does now, with a `+` before the supply, and Python follows. Python had in turn taken repeated fields and spaces in hex.
- The specification said that a receipt of another payment with the same reference proves that one's own did not happen. That
  is final only if the other payment holds the reference for all the heights at which one's own is valid.

**Version 3** was added from the specification alone too. Both verifiers gave the stated verdict on all of its written
cases at the first run. Reading the rules as an attacker, before any code, found more than the cases did:

- The rule against blank ML-DSA keys was part of a committee's validity. One validator could have registered such a key
  under version 2, and so made the committee that activates version 3 invalid for every verifier: a halt for good.
- A bulk's dropped members are published in its witness. A bulk that outlived a member's hold could then be replayed by
  anyone who reads the chain, and the API page called that way of signing again safe.
- The caps on a block's outcomes and openings went to whichever lanes came first.

**Failover** is one node at a time, with a deadline for each. That keeps the client small and synchronous, and costs seconds
for a silent node where the Rust client's hedging costs a block.
