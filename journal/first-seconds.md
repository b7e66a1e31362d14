# The first seconds of a load, and of a power loss

**Problem.** On 150 machines of four cores, [three rows](where-the-time-goes.md#returns-by-sync-fewer-remedies-and-smaller-credit-transfers) missed their worst ten seconds while blocks were on time.
Payments signed singly and in bulks did so in the load's first four seconds, and credit transfers around the silent power loss.

## A load that meets an idle node

In the first two seconds the busiest entry node took about 500 of its 4,800 lattice payments, or 25,000 of about 80,000 in bulks. It refused none, held few, and had credit for 2,900 lattice payments. Its client's machine sent a third to a half of its usual bytes.
So the payments had not arrived. Both figures are about 1.7 MB, which is 64 KB for each round trip of 80 ms.

That is the receive window with which Linux begins. It should double with each round trip. But with packets of 60,000 bytes, as on those machines, it stays there for seconds under a steady flow.
Two small programs show it with no Keyturn code, in two network namespaces 80 ms apart on Linux 7.3. One sends 8 MB a second on an idle connection.

| The most that the reader falls behind, s | Packets of 60,000 bytes | 9,000 | 1,500 |
|---|---|---|---|
| The kernel's defaults, with BBR | 2.1; 3.0 | 0.3; 0.4 | 0.3; 0.4 |
| With Cubic | 0.9; 2.9 | | |
| `SO_RCVBUF` of 4 MB | 0 | | |
| `SO_RCVLOWAT` set and taken back: 128 KB | 0.2; 0.3 | | |
| 256 KB | 0.13 | | |
| **512 KB** | 0.07 | | |
| 1 MB | 0.04 | 0.17 | |

Each cell has two runs, after 12 s and 1 s of idleness. `SO_RCVBUF` ends the window's later growth, and many kernels cap it at 208 KB, so it could slow a far link for good. A low-water mark widens the window and leaves it free to grow.
Nodes and gateways now do that on each HTTP connection and on each link between nodes. A client's own window is as before, since `reqwest` does not give out its socket.

This is one validator 80 ms from `keyturn load --suite lattice --opened --seconds 5`, whose connection is idle for the three seconds before. The machine was busy with other work, and the new node was an unoptimised build.

| The p99 of three runs, ms | b27529e9 | With the wider window |
|---|---|---|
| 1,600 a second, in packets of 60,000 bytes | 1,468; 2,500; 2,370 | 758; 748; 792 |
| 800 a second | 1,747; 1,064; 886 | 806; 789; 776 |
| 1,600 a second, in packets of 1,500 bytes | 1,050; 1,076; 1,131 | 1,029; 1,299; 1,032 |

**So the miss came with the test machines' large packets, and an ordinary network gains nothing here.** There the sender's slow start costs 0.3 s with either window.
Links between nodes carry bursts, which do open the window. Between the two programs, the first burst of 300 KB took 210 to 220 ms and now takes 70 to 80, and that of 1 MB fell from 380 to 510 ms to 150 to 170.

**Wrong guesses.** We had suspected the credit, the lanes' ceiling and late passing. The simulator has no receive window, so no story can show this, and a test on a real socket stands in.

## A gateway that stayed with silent nodes

A node that returns is [on trial](failover.md#one-measure-of-health) until it has brought receipts. A gateway sends only to near nodes, so far ones stayed on trial for good. Its trusted nodes fell from 150 to about 100 with the first wave, and to 75 with the second.
That is the half which a client always keeps in use, and it keeps those whose receipts are newest. So in the third wave each near node that fell silent was trusted again at once, for payments and for reads, until its probe had failed two seconds later.
No gateway's count had fallen below 72 three seconds after the power loss.

A probe now counts toward the end of a trial, if the node has been given nothing for five seconds. A node that has failed once is so trusted ten seconds after its return. One that drops payments keeps its strikes, and rests ever longer.

| In the client's model, with 30% of 150 nodes silent after three earlier waves; eight seeds | Before | Now |
|---|---|---|
| Requests to silent nodes | 103 to 138 | 22 to 29 |
| Payments sent again, in all four waves | 371 to 427 | 273 to 330 |
| The p99 of those ten seconds, ms | 761 | 761 |

The model's wait does not move, since a payment that is sent again after 80 ms mostly makes its block. It has no reads, of which a credit transfer needs two, and each that meets a silent node loses 0.4 to 1 s. **Only machines can show what this gains.**
We did not let the rule of the half pass over silent nodes, since a client on a thin link finds all nodes silent.

## What stands in the way

- **Credit transfers.** The power loss took a leader, which cost 0.6 s, and their usual p99 is already 2.2 to 3.2 s. Their orders still miss a block as often as [before](one-budget.md#passing), since all enter in one region.
- **An overload.** Nodes held about 44,000 payments and blocks took 21,900 a second, so the mean payment waited 2.0 s. That is what the credit aims at once blocks are late, and they came 0.8 s apart, most of it spent waiting for batches.
  A payment that misses no block then waits up to 1.6 s, but 55% missed one, and 12% more than one. A p99 of 2.5 s needs blocks so small that they come on time, and [one budget](one-budget.md) did not get there. We changed nothing.
