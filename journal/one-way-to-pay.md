# One way to pay

**This is a design. None of it is built or measured.**

## The problem

The Rust client has 15 public calls that pay: four on `Client`, four on `NextPayment` and seven on `Teller`, beside `accept` and `decline`. They differ in what they know of a payment, and in which searches they run before they sign.

Each rule must be put into all of them by hand. [One name for a payment](one-name-for-a-payment.md) showed the cost. A name's parts travel as `Payments::former`, `Payments::texts`, `Naming`, `Names` and `Tally::transactions`. A list and a teller look for other spellings in two ways.
And `Client::pay` takes no text at all, so it can refuse no misspelt one.

The rules are async methods of `Tally`, which call `Light` directly. So no simulator runs them, and each is tested with real processes. Those tests took 400 s for the gateway and the wallets, and cannot choose an order of events.

## The call

```text
teller.pay(payments, options) -> a stream of (place, Paid)

Payment  { name, action, memo, created, deadline }
Name     = Text(ReferenceText) | Transaction { name, came } | Bytes(Reference) | Drawn
Options  { together: Apart | Whole, signed: Option<Vec<Transfer>>, known: Vec<Option<Paid>> }
```

The name alone decides which other references are searched, whether a claim comes first, and whether the payment is lasting. A command that pays once opens a teller too, so `NextPayment` and `Client::pay` go.
Version 7's credit transfers add an enclosure to `Payment`, and no call.

## The machine

A `Run` holds the payments of one bulk or list. It takes events, returns effects, and has no clock, as the replica does. Each payment is in one state.

| State | It waits for | Then |
|---|---|---|
| `Unfit` | The sender's kind | `Unsearched`, or a refusal |
| `Unsearched` | The orders from before version 5, a dated account's index, and the name's other spellings | `Cleared`, or an outcome |
| `Cleared { through }` | Room in a bulk, and a signature | `Sent`. It goes back if `through` has grown old, or ends if it is misspelt or late |
| `Sent { last_valid }` | The answer of `failover` | An outcome, `Claimed`, or `Unsearched` if the order has lapsed |
| `Claimed` | The transaction behind the claim | An outcome, or `undecided` |
| `Ended(Paid)` | | |

| Effect | Its event |
|---|---|
| `ReadSender` | The proved account |
| `Search { references, where, how_new }` | Verified orders, and the height through which the others are absent, if that is proved |
| `Receipt(record)` | The order, or `pruned` |
| `Sign(orders)`, `Submit(transfers)` | The signatures; each member's answer |
| `Wake(time)` | The time |

Only `Cleared` can be signed, and only a `Search` makes it. So "no signature without a search" becomes a type, as `Unused` is today for one of the three searches.
The shell keeps all verifying, the index, the choice of nodes and the gathering of calls. The machine sees only what is proved, and whether silence was proof.

## What a simulator checks

It runs several machines for one account against the real ledger, beside a model of release 0.4.1 that pays any spelling. It draws delays, expiries, prunings, hidden log entries and dropped calls from a seed. After each run:

- No name has settled twice, unless a hidden entry or a listed known issue explains it.
- Each `Paid` agrees with the ledger, and no transaction has had both statuses.
- Once faults stop, each call ends.

## Options

| Option | Verdict |
|---|---|
| Put `Light` behind a trait, and run today's async code on a paused runtime | Least work, and it tests the shell too. But the states stay implicit in 21 fields, and the order of wake-ups is not seeded |
| One machine for each payment | Simple states, but every read and signature is shared by a bulk, so the sharing would be a second machine |
| One machine for each bulk or list | Proposed. A file of a million rows needs its states in a plain vector |

## The order of work

Each step lands by itself.

1. Give `Payment` its `Name`. Delete `former`, `texts`, `Naming`, `Names` and the calls that end in `_as`. Move the claim from the gateway into the run.
2. Stop paying before version 6. That removes the keeper, the dormant orders and every `state.is_none()`, which the machine should never have to learn.
3. Make `judge_all`, `paid` and the choice of searches pure functions over the states above, while the async driver stays.
4. Turn the driver's awaits into effects, and add the simulator. Plant the bugs of `journal/bugs` that concern paying, and see that it finds them.
5. Fold `pay_signed` and the atomic bulk into `Options`, and delete the other calls. `scripts/bench-names.py` and `pay` of a million rows must be no slower.

Python keeps its own code, and shares only the golden files.
