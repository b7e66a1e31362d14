# One wiring for the node and the simulators

## The problem

The node, the seeded simulator and the timed one each matched on the outputs of the replica, the executor and admission. So the
simulators tested the real parts in a wiring that no node ran. Reading the three side by side showed these differences.

| What | The node | The simulators | Right |
|---|---|---|---|
| A peer misbehaves | Closes its link | Ignored it, so no seed met a liar that links again and gets fresh limits | The node |
| Pruning | After each commit | Seeded: only after a snapshot | The node |
| A guest relays a validator's vote | Ignores it | Timed: took it as a sign of life | The node |
| Admission's deadlines | A tick each second | Only when something else woke the thread | The node |
| A repeat's block is gone | Names the height that holds the reference; newest blocks first | Another message; oldest first | The node |
| The replica's effects | Messages first | Seeded: messages last | Either, since a seeded turn takes no time |
| A write that releases nothing | Wakes nobody | Timed: woke the replica | The node |

## The options

| Option | Why, or why not |
|---|---|
| One `Node` struct that owns all parts | The real parts live on different threads, so it needs locks or hops |
| A `Shell` trait with a method for each destination | The timed simulator must hold effects back until their cost is paid, so it needs them as values anyway |
| **Chosen:** plain functions that turn one part's output into `Mail` for the others | A shell carries mail and decides nothing. A new effect is one variant, and the compiler finds each shell |

Only the last was built. The node has the threads, queues and wake-ups that it had. Its speed was not measured.

It did not make the source shorter: the shells lost about 290 lines, and the shared wiring, the simulators' queues and the node's `Post` have about 490. Most of a
shell is its clock, costs and judge, which cannot be shared.

Three things stay with the shells. They read the replica's status and hand it to admission, since each also logs or judges it. Only the
node's links have the replica's ration of bytes. And only the node queues sync requests fairly.

## What went wrong

With the old behaviour switched back on, seven of eight seeds kept their fingerprint. The eighth probably differs by the order of look-ups.
Every fingerprint changes with the mended drifts.

The first simulated disconnect kept the messages that were on their way, to be harsher than life. Forty seeds then did not end in 150 s,
where they had taken about 25. The likely cause is that each bad message makes a new link, on which the liar repeats its bad votes. A closed link now loses
what it carries, as a real one does.
