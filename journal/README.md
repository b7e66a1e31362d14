# The journal

Each entry records one design decision: the problem, the options with their numbers, the choice, and what failed. Its figures are those of the
build that it was written on. [The docs](../README.md#documentation) describe the product as it is today.

## Decisions that stand

| Consensus and restarts | Decision |
|---|---|
| [voting-rule](voting-rule.md) | Simplex, with one block decided at a time |
| [consensus-core](consensus-core.md) | The voting rules are one crate, which is model-checked as it is |
| [votes](votes.md), [half-certified](half-certified.md) | Votes travel, and a node fetches a certificate only if it lacks one |
| [restarts](restarts.md) | No start trusts its own disk |
| [leaders](leaders.md), [pace](pace.md) | The order of leaders follows from headers, and dead ones are skipped in idle time |
| [inclusion](inclusion.md) | No rule trusts a count, cost or complaint that liars control |
| [signer](signer.md) | Keys can live in another process, behind a guard |

| From entry to block | Decision |
|---|---|
| [broadcast](broadcast.md) | Batches and votes take the same relays, on a fixed tick |
| [entry-node](entry-node.md), [failover](failover.md) | Entry nodes check transfers in groups, and clients leave a silent node early |
| [garbage](garbage.md) | A peer is read no faster than an honest lane needs |
| [mesh](mesh.md), [addresses](addresses.md) | A full mesh over TLS, in which validators announce their addresses |
| [wiring](wiring.md) | The node and both simulators share one routing of effects |

| Rules and the ledger | Decision |
|---|---|
| [schedule](schedule.md) | A switch waits until running nodes report that they can sign |
| [version-3-governance](version-3-governance.md) | Late keys have a window, and a grant is the way back |
| [bulks](bulks.md), [openings](openings.md) | One signature covers many payments, and openings have quotas |
| [version-4](version-4.md) | Joint accounts, long orders and the sent record |
| [state-root](state-root.md), [long-keys](long-keys.md) | Accounts are a dense array under one tree, with fingerprints of long keys |
| [batch-verifier](batch-verifier.md), [ledger-cost](ledger-cost.md), [cores](cores.md) | How transfers are verified and executed, on one core and on four |

| Storage and history | Decision |
|---|---|
| [storage](storage.md), [indexes](indexes.md) | Files that are written once, and no key-value store |
| [seals](seals.md), [growth](growth.md) | One certificate is kept for each epoch, and what still grows |
| [sync](sync.md), [past](past.md), [increments](increments.md) | A node catches up by evidence, votes first, and checks the past afterwards |
| [damage](damage.md), [idle-disk](idle-disk.md) | A start deletes nothing that a crash cannot explain, and an idle node tests its disk |
| [archive](archive.md) | History lives in objects that never change |

| Clients | Decision |
|---|---|
| [paying-once](paying-once.md) | The chain proves what a wallet has paid. Under protocol version 4, the [sent record](version-4.md) replaces reading the whole statement |
| [current-state](current-state.md), [known-height](known-height.md) | Neither a client nor a node passes an old state off as the present one |
| [python-client](python-client.md), [second-verifier](second-verifier.md) | A second implementation, from the specification |
| [far-nodes](far-nodes.md) | Commands take few round trips |

| Testing | Decision |
|---|---|
| [simulator](simulator.md), [simulating-version-4](simulating-version-4.md) | Only the shell is simulated |
| [timed-simulator](timed-simulator.md) | Predictions count work, and do not time it |
| [regions](regions.md), [power-loss](power-loss.md) | Regions and power loss are emulated on one machine |

## Decisions that were replaced

| Entry | Replaced by | What still stands |
|---|---|---|
| [streaming](streaming.md) | [broadcast](broadcast.md): carriers, loans and flush plans are gone | Batches leave ahead of the cut |
| [lanes](lanes.md) | [broadcast](broadcast.md): a busy node passes its excess on | Each validator has a lane, and lanes that withhold are distrusted |
| [relay](relay.md) | [broadcast](broadcast.md) | Columns and relays, which now carry batches too |
| [health](health.md) | [broadcast](broadcast.md), [inclusion](inclusion.md): complaints are gone | Each node judges its peers, for its own choices only |
| [admission](admission.md) | [broadcast](broadcast.md): the congestion window is gone | A node says "busy" |
| [heuristics](heuristics.md) | [broadcast](broadcast.md), which removed many of them | A heuristic needs a story that fails without it |
| [late-blocks](late-blocks.md), [thin-links](thin-links.md) | [broadcast](broadcast.md), for their rules on lanes | Their causes, and pacing by `uplink_mbit_s` |
| [fault-runs](fault-runs.md) | [The independent check](../check/README.md) | Clients record all that they send and get |

## Measurements

| Entry | What was measured |
|---|---|
| [baseline](baseline.md) | The first whole build, and release 0.2 on a quiet machine |
| [separate-machines](separate-machines.md) | Early migration runs on 150 machines |
| [timeline](timeline.md), [whole-machine](whole-machine.md) | Where a block's time goes, and a machine's |
| [throughput](throughput.md), [capacity](capacity.md) | What real nodes carry, and how they take an overload |
