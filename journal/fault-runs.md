# Fault runs on real processes

## The problem

The simulator has no sockets, files or HTTP, and the restart tests take one fault at a time. Nothing held
what clients are told, while nodes fail, against the promises.

## Choices

- **Clients of their own, not `load`.** `load` keeps one line a payment, and its failover asks elsewhere
  when an answer is bad. That is right for a user, and would hide the answers that this run looks for.
- **The simulator's judge, not a second one.** It already counts weights and keeps books apart from the
  product. The record holds the genesis and its accounts, so the judge can replay the chain from the file
  alone. The new rules are only those about answers and time. This check is therefore not independent of
  the simulator's, and shares the product's encodings and its ledger for replay.
- **Faults last for blocks, not seconds.** P5 allows 30 s, for busy machines. A fault that healed after
  a few seconds could halt the chain for all of its length and pass.
- **Partitions by relays that stop reading.** They need no privileges, cut one direction or both, and close
  no connection. Unlike a real partition they lose no bytes, and a new connection gets its TCP handshake.
- **All validators register before the first proposal.** At `min_ready` 0.67, one without a key and a fault
  on another would be a halt that P5 allows, and that the checker could not tell from a bug.

## Results

Seeds 1 to 33, with 4 to 13 validators, `--seconds` 20 to 150 and the dev profile, on a shared 32-core
machine under heavy load. Three of them ran at once on the same two cores. Together they had 1,129 harms,
390 outages, 10,193 blocks, 1.39 million requests and 274,131 acknowledged transfers.

No run found a violation, so they led to no change in the product. A run's longest time with a quorum and no
new block was 2.9 to 5.6 s. Of that, 2.4 s can be the wait by which restarted nodes know a stall.

A check that finds nothing must be shown to work. Besides the doctored records in the tests:

| Fault | Reported |
|---|---|
| A node binary that takes exactly two thirds as a quorum, with 6 validators | P1 and P3 |
| A node binary that answers before it has caught up | Restarts, in each of 9 runs |
| A second node of four killed from outside | P5, naming the node |
