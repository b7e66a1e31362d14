# Relays under load

**Problem.** With 29% of the weight down, a quorum needs 95% of the rest, so the slowest machines set the pace. They relay as much as any other. And on 150 machines, a validator that returned pulled 65 to 138 batches a second, where the others pulled almost none.

All figures here are predictions of `keyturn-lab predict`. Commit ffb91da8 is the last with a switch for each design in `KEYTURN_TUNING`.

## A validator that returns

It asked every lane for its batches once it had reached the tip, and chose relays only once it voted. A lane does not send again what has left, so the node pulled the next block or two whole, from one peer. Until it voted, every lane also wrote it a copy of its own.

**Decision** (`early_relays`), which [following by sync](returning.md#a-validator-with-no-seat-is-a-follower) has since replaced. It chooses relays as it reaches the tip, and they send what they hold for the open height. It still takes each vote from its signer, since it has to hear how far its peers are. It still pulls what it has missed of its own column.

| `waves --seconds 24`, 150 validators, one seed | Batches that a validator pulls a block | p99, ms | A wave votes again: the median, s |
|---|---|---|---|
| Relays once it votes | 1.14 | 887 | 4.7; 4.4 |
| **Relays at the tip** | 0.21 | 871 | 4.7; 4.4 |

## A late validator

A node does not take a late peer as a relay, and passes it nothing. That peer still passes its own excess. The others are dealt equally, since choosing by speed filled the quick ones' uplinks in a prototype.
But late meant later than the quorum, and with a wave down the quorum waits for the slowest, so nobody was ever late. With `late_relays = true` it means later than half of the weight, by the same margin.

A validator could judge itself in place of that. It would need a message, and [did not notice](broadcast.md#limping) that it was slow when that was last tried.

## Numbers

The load is more than the network carries: `power-cut --validators 64 --cores 4 --rate 12000 --accounts lattice --seconds 6 --crowded 10`, with vote links. Each cell has seeds 1, 2 and 3.

| | Median wait, s | p99, s | Median from due to decided, ms |
|---|---|---|---|
| **Two ticks** | 4.2; 3.6; 2.6 | 9.3; 7.9; 5.9 | 566; 533; 475 |
| `late_relays = true` | 3.5; 3.3; 2.7 | 7.7; 7.0; 6.6 | 545; 497; 626 |
| `ticks = 8` | 2.8; 4.1; 4.6 | 5.9; 7.9; 7.2 | 719; 473; 497 |
| `ticks = 4, columns = 1` | 6.7; 6.0; 6.0 | 8.8; 8.1; 7.9 | 362; 421; 301 |

- **`late_relays` was removed.** It won two seeds of three here. With 150 validators, before the credit and in one seed of 8 s, it lost: a p99 of 6.9 s against 4.8. Seeds differ by more than the designs do.
- Eight ticks showed nothing either way, and were removed once [four had lost on machines](where-the-time-goes.md#what-we-conclude). A lane needed 32 waiting batches in place of 16, which release 0.4.1 does not take.
- With no relays, blocks are decided sooner and are smaller, and payments wait longest.
