# Enforcing closure

**Problem.** The committee could say that a network was closed, and nothing acted on it. Every route and every link answered anyone.
[The specification](../docs/specification/closed-networks.md) has the result. The options below were weighed by reasoning, and only the last section is measured.

## A pass proves every key that its signer has

A wallet learns which of its keys are current by reading its account, which is the very read that needs a pass.

| Option | Why not |
|---|---|
| The node tells anyone an account's keys | It tells strangers which accounts exist, and when each changes keys |
| The client tries each combination of its keys | A wallet with three keys of each of two schemes has fifteen, and each refusal waits for the read barrier |
| **Each key signs alone, and the node looks for the ones that it wants** | A few more signatures, once in seven minutes for each node. The node verifies at most three |

The same form serves validators, joint accounts, claimants and links. A hybrid holder still needs both halves.

## A pass names a URL that the node knows as its own

A name that the node itself gives, such as its validator's id, stops nothing: a removed validator gives an honest node's name, and takes the pass there. The `Host` header is that server's to choose too.
So the client signs the URL that it dialled, and the node compares that with its settings. The price is the setting `api_urls` behind a proxy. Every machine has `127.0.0.1`, so that name counts only for a caller on loopback.

## A token is a sealed note, and is held against the chain at each use

A table of sessions would need bounds, and a sweep at each change of keys. A note under an HMAC needs neither. Each guarded read costs two looks at the ledger, and each part of a stream one more, so a stream ends at the block that ends its right.

## What a submission tells

The ledger finds a repeat, a lock or an expiry before it verifies anything, since a resend must get its receipt after a change of keys. So a forged order was a free look-up. Hiding only the proof of a repeat was the first plan, and was not enough:

- `forged` comes only if the reference is unused, and so does `expired`.
- A forgery that waits for its check when the real payment commits is answered from that block, with the other transfer.
- `too_old` quotes the account's floor, and `suspended`, `frozen` and `lasting_limit` are its state.

So a caller with no token gets a receipt only for an order that the node had verified before its block. Everything else is one error with one text. A new payment never looks at a token or at the ledger for this.
The client sends the tokens that it has, fetches missing ones in the background, and sends a request again once if it meets that error.

For the same reason a transfer that is another's is "not found". An id is a hash of the order, so two answers would confirm a guess with no proof in hand.

## Links

The first plan was to go by the proof of identity that links have. It has one set of keys, chosen by the committees that the prover knows.

| Case | With that proof alone |
|---|---|
| A change of suite | Every link's keys are old at once, and are proved anew over five seconds. Either batches stop, or replaced keys read through the 30 s of grace |
| A halt at a handover | A node that lacks the last block does not count that handover, and so proves the old keys. It is then refused the very block that it lacks |
| A standby, or a signer that is down | There are no keys to prove |

Link keys solve all three. The node's other keys warrant them ahead of time, and the peer judges the warrants again at each committee, with no message and no grace. A standby gets its warrants from the signer with no lease, so no operator has to renew them after a migration.

The process key could have been warranted in their place, but it does not outlast a restart, and a node whose signer is down must. Warrants are public, so a new key never warrants old link keys: a thief of the whole home would outlast the rotation.

Blocks, drafts and proposals hold only hashes of batches. So the vote connection needs no check, and the one check is where the data thread queues a message.

## What it costs

The aim was at most 5% more for a payment's p99 and processor time. These are medians and ranges of four runs of 20 s each way, taken in turn with a release build.
Four validators and the load shared eight cores of a machine whose disk was busy. Blocks were 500 ms apart, and all keys were classical.

| Load | Figure | Open, on version 7 | Closed | More |
|---|---|---|---|---|
| 10,000 a second, straight to nodes | p99, ms | 611 (600–812) | 641 (619–963) | 4.9% |
| | A validator's µs a payment | 21.0 (20.6–21.5) | 21.8 (21.3–21.9) | 3.8% |
| 5,000 a second, through one gateway | p99, ms | 544 (540–570) | 548 (544–553) | 0.8% |
| | A validator's µs a payment | 10.2 (9.7–11.7) | 10.7 (10.2–10.9) | 4.9% |
| | The gateway's µs a payment | 177 (167–181) | 181 (176–188) | 2.2% |

Every median is within the aim, but all ranges overlap and most are wider than 5%, so this does not settle it. It was all on loopback, and so leaves out TLS, which a closed network needs between machines.
`keyturn-lab bench capacity --closed` and `scripts/run-apart.py prepare --closed` make such runs, the second with TLS.
