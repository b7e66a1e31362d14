# Who leads

**Problem.** Operators fail whole, and a rolling restart keeps 30% of the weight down. Three heights in
ten then start with a dead leader. One that is known to be gone is skipped in idle time, but a silent one
costs a timeout. The order must follow from committed headers alone, with no seed that a proposer can grind.

**The order.** The leader of a fast round is the validator at the point `height × golden ratio` of the way
round a circle of weights, on which each operator's validators sit together. It needs no state, and
successive heights land far apart, so on different operators. In a test of 2,970 heights, each of 150
validators leads within 3 times of its exact share. Weighted round robin is as fair, but its counters would
have to be in every snapshot and change with every block. A height's later fast rounds leave out the
operators that it has tried. After six rounds everyone takes turns, benched or not.

**The bench.** A header records the round in which its block was first proposed, so the leaders of the rounds
before it failed. `cargo run --release -p keyturn-ledger --example governance` runs the real rotation with no
network: 150 validators of 40 operators, 100 waves of 80 blocks, 12 operators down in each.

| Who sits out for 100 blocks | Dead leaders a wave | Most at one height |
|---|---|---|
| Nobody | 25.2 | 2 |
| The validator that failed (each named as its own operator) | 25.5 | 3 |
| Its whole operator | 11.7 | 3 |

**Choice.** Bench the operator. Each dead one is then met once at most, which is the least that a rule without
outside knowledge can do. At most half of the keyed weight sits out, the oldest leaving first: that holds one
wave and most of the last, and a third that makes others fail still cannot have the fast rounds to itself.

**Wrong guess.** Benching single validators looked like a cheaper half of the gain, and gains nothing. An even
rotation over 150 hardly returns to a validator within an 80-block wave anyway.
