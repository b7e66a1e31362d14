# One way to pay

## The problem

The Rust client had 15 public calls that pay. They differed in what they knew of a payment, and in which searches they ran before they signed. So each rule had to be put into all of them by hand, and [some lacked one](one-name-for-a-payment.md).

The rules were async methods that called the light client directly. No simulator could run them, and their tests, with real processes, could not choose an order of events.

## The call

`teller.pay(&payments, options)` is the only way to pay. A payment's `Name` alone decides which other references are searched, whether a claim comes first, and whether the payment is lasting.
`Together` says whether the payments share bulks with other callers', go alone, are one atomic bulk, or were signed elsewhere. Version 7's credit transfers add a deadline and a letter to `Payment`, and no call.

The clients pay only from protocol version 6 on. That removed the keeper of sent orders, dormant orders and chained drafts before the machine had to learn them. Every reader of old history stays.

## The machine

A `Run` (`crates/client/src/pay/run`) holds the payments of one bulk or list. It has no I/O and no clock. It asks questions and orders attempts, and its shell answers with what it has verified.

| State | It waits for |
|---|---|
| `Waiting` | The answer for its next check: earlier orders, its fate, a dated account's index, or other spellings |
| `Seen` | An order or a log entry that tells whether what was found is this payment |
| `Doubted` | The statement. It will not be sent, but a refusal of a paid payment would have its caller pay again |
| `Claimable`, `Claiming` | A transaction's claim |
| `Cleared` | Room in a bulk. Only this state is signed, and only the list of checks leads to it |
| `Sent` | Its answer. If the order lapses, it goes back to the checks that can have grown old |
| `Ended` | |

The shell keeps all verifying, the indexes, the choice of nodes and the gathering of calls.

| Option | Verdict |
|---|---|
| Put the light client behind a trait, and run the async code on a paused runtime | Least work, and it tests the shell too. But the states stay implicit, and the order of wake-ups is not seeded |
| One machine for each payment | Every read and signature is shared by a bulk, so the sharing would be a second machine |
| One machine for each bulk or list | Chosen. A file of a million rows has its states in a plain vector |

## The simulator

It runs many runs of one account at once against the real ledger, beside a model of the earlier releases, which pay under any spelling. A seed draws the versions, the account's kind and the calls.
It also draws delays, lost and replayed orders, false refusals, pruned and hidden answers, and dropped calls. No bill may be paid twice, each result must agree with the ledger, and each call must end once the faults do.

Its first 200 seeds found two bugs that the tests with real processes had passed:

- [A dated retry could outlive the chain's hold](bugs/dated-retry-outlives-the-hold.md), and pay twice.
- A dated text below the floor was called too old, which advises a new payment, though the transaction that it names was paid.

Twelve [planted bugs](../docs/testing.md#planted-bugs) each drop one check or proof, most of them as an earlier release did. It finds each within its 200 seeds, which take a few seconds.
At first it missed an order that outlives its deadline, since it judged only what a run reported. It now judges every order that has left.

It does not cover the shell, whose answers it models, or Python, which keeps its own code. Two runs that draw the same last valid height can both call a payment their own, and the judge allows that.
