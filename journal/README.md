# The journal

Each entry records one [bug](bugs/README.md) or one design decision: the problem, the options with their numbers, the choice, and what failed. Its figures are those of the
build that it was written on. [The docs](../README.md#documentation) describe the product as it is today.

## Decisions that stand

| Consensus and restarts | Decision |
|---|---|
| [voting-rule](voting-rule.md) | Simplex, with one block decided at a time |
| [consensus-core](consensus-core.md) | The voting rules are one crate, which is model-checked as it is |
| [votes](votes.md), [half-certified](half-certified.md) | Votes travel, and a node fetches a certificate only if it lacks one |
| [restarts](restarts.md) | No start trusts its own disk |
| [deleted-code](deleted-code.md) | What protocol version 5 let us delete, and why the rest stays |
| [one-protocol](one-protocol.md) | A node votes only from protocol version 6 on, and still reads all earlier ones |
| [forgetting-votes](forgetting-votes.md) | A process that may have forgotten a vote never resumes a halt by itself |
| [proposer-time](proposer-time.md) | A block's time is its proposer's, and voters judge it once |
| [seats](seats.md) | The chain names the process that may sign for each validator |
| [rollbacks-with-no-trace](rollbacks-with-no-trace.md) | Which rollbacks and copies of a signing record no node can notice |
| [leaders](leaders.md), [pace](pace.md) | The order of leaders follows from headers, and dead ones are skipped in idle time |
| [inclusion](inclusion.md) | No rule trusts a count, cost or complaint that liars control |
| [looser-limits](looser-limits.md) | Why the limits of P7 and of two stories were loosened, and what holds now |
| [signer](signer.md) | Keys can live in another process, behind a guard |
| [one-guard](one-guard.md) | Nodes and signers share one guard, and signing is an effect that the core waits for |

| From entry to block | Decision |
|---|---|
| [broadcast](broadcast.md) | Batches and votes take the same relays, on a fixed tick |
| [vote-links](vote-links.md) | Votes have their own connection and thread, and a mark tells a late batch from a missing one |
| [relays-under-load](relays-under-load.md) | What early relays, late relays and more ticks gain |
| [cycle](cycle.md) | A late block moves no tick, crowded relays shed subscribers, and dead leaders cost less |
| [fewer-remedies](fewer-remedies.md) | A late block of a large committee causes less work, and several heuristics are gone |
| [following](following.md) | A late validator does not vote by the verdict of others, since that would gain little and weaken a guarantee |
| [entry-node](entry-node.md), [failover](failover.md) | Entry nodes check transfers in groups, and clients leave a silent node early |
| [first-seconds](first-seconds.md) | A connection begins with a wide window, and a node that a client does not use leaves its trial |
| [batch-files](batch-files.md) | Batches are written once, by their own thread, to a ring of files |
| [early-opening](early-opening.md) | A height opens while the block before it is being synced, and signing waits for that |
| [executing-ahead](executing-ahead.md) | No draft is executed on an uncommitted block, which would pay only beyond 200,000 payments a second |
| [garbage](garbage.md) | A peer is read no faster than an honest lane needs |
| [mesh](mesh.md), [addresses](addresses.md) | A full mesh over TLS, in which validators announce their addresses |
| [check-reads-controls](check-reads-controls.md) | The fault check judges handovers and seats from the blocks' own messages |
| [ci-side-by-side](ci-side-by-side.md) | Each test has its own process, and the stages of the checks run together |
| [wiring](wiring.md) | The node and both simulators share one routing of effects |

| Rules and the ledger | Decision |
|---|---|
| [schedule](schedule.md) | A switch waits until running nodes report that they can sign |
| [accepted-handovers](accepted-handovers.md) | A committee takes over only once its members have accepted |
| [version-3-governance](version-3-governance.md) | Late keys have a window, and a grant is the way back |
| [bulks](bulks.md), [openings](openings.md) | One signature covers many payments, and openings have quotas |
| [version-4](version-4.md) | Joint accounts, long orders and the sent record |
| [retiring-a-scheme](retiring-a-scheme.md) | The way out of lattices: what a retirement ends, and freezing by scheme |
| [Hash-based signatures](hash-based-signatures.md) | SLH-DSA for votes and accounts, and what slow signing broke |
| [version-5-types](version-5-types.md) | A reference is used once, for ever: the log, the floor, and room for assets and holds |
| [clearing-ledger](clearing-ledger.md) | Assets, holds and atomic bulks: every movement is a listed transfer, and nothing is undone |
| [version-6](version-6.md) | Seven corrections that only execution can make, with no new encoding |
| [closing](closing.md) | How nodes enforce closure: passes that prove every key, link keys, and what a submission may tell |
| [version-7](version-7.md) | Credit transfers, the register and closure: what goes into an order, what goes beside it, and why |
| [narrow-pages](narrow-pages.md) | A plain account takes 185 bytes of memory in place of 267, and SHA-256 bounds execution |
| [key-files](key-files.md) | Long keys are written once, a join resumes, and a large state loads on all workers |
| [state-root](state-root.md), [long-keys](long-keys.md) | Accounts are a dense array under one tree, with fingerprints of long keys |
| [external-mu](external-mu.md) | A node keeps the hashes of lattice keys |
| [batch-verifier](batch-verifier.md), [ledger-cost](ledger-cost.md), [cores](cores.md) | How transfers are verified and executed, on one core and on four |

| Storage and history | Decision |
|---|---|
| [keeping-key-files](keeping-key-files.md) | When a file of accounts' keys may be removed |
| [keepers-word](keepers-word.md) | What a keeper must vouch for before a node prunes |
| [scrub](scrub.md) | A node reads its disk back in the background |
| [storage](storage.md), [indexes](indexes.md) | Files that are written once, and no key-value store |
| [fair-queue](fair-queue.md) | One rule for the shares of lanes, clients and guests |
| [credit](credit.md) | A node holds what blocks take from it in one wait, and sends a transfer again only when its batch is dead |
| [one-budget](one-budget.md) | A node passes only to peers with room. One budget for all lanes was simpler than the credit, and lost on thin links |
| [cliff](cliff.md) | A slow block is no overload, and in an overload a lane spends its credit at an even pace |
| [overload](overload.md) | Why an overload collapsed, and why batches expired in one |
| [serving](serving.md) | Guides into bodies, pushed statement pages, and queues in which payments pass reads |
| [reference-index](reference-index.md) | Lasting references are found by hashed runs with filters, which beat fjall and redb |
| [seals](seals.md), [growth](growth.md) | One certificate is kept for each epoch, and what still grows |
| [lean-bodies](lean-bodies.md) | A node catches up without long signatures, and fetches them once it votes |
| [sync](sync.md), [past](past.md), [increments](increments.md) | A node catches up by evidence, votes first, and checks the past afterwards |
| [catching-up](catching-up.md), [serving-history](serving-history.md) | Bodies come packed and from near peers, and are hashed ahead of their turn |
| [returning](returning.md) | Where a return's seconds go, and why a validator with no seat follows by sync |
| [recent-references](recent-references.md) | Snapshots share the last window's references, which are written once |
| [large-state](large-state.md) | The time and memory of a start with 100 million accounts |
| [damage](damage.md), [idle-disk](idle-disk.md) | A start deletes nothing that a crash cannot explain, and an idle node tests its disk |
| [archive](archive.md) | History lives in an object store, with indexes that prove absence |
| [archive-reconciler](archive-reconciler.md) | An object's name fixes its bytes, and one reconciler with no I/O decides what to mend |

| Clients | Decision |
|---|---|
| [one-fate-for-a-payment](one-fate-for-a-payment.md) | One search gives a payment's fate, and each payment has its own proof |
| [paying-once](paying-once.md) | The chain proves what a wallet has paid. Under protocol version 4, the [sent record](version-4.md) replaces reading the whole statement |
| [paying-without-state](paying-without-state.md) | From protocol version 5 a client signs at once, and keeps only a list of the references from before that version |
| [gateway](gateway.md) | The gateway keeps nothing, and gives a final status only on a proof |
| [Proving "unpaid"](proving-unpaid.md) | An index of the verified statement, which is only a cache |
| [gathering-payments](gathering-payments.md) | A teller gathers single payments into bulks, which leave most often when a block is about to close |
| [certificates-on-demand](certificates-on-demand.md) | A client streams certificates only while it is busy, and waits for no single node |
| [one-search-before-signing](one-search-before-signing.md) | A reference is signed only after a search of all the account's orders |
| [payment-files](payment-files.md) | `pay` accepts only what it understands, and no reference that reads as a value |
| [inbox](inbox.md) | How gateways with no state deliver, answer and wait for credit transfers, with no read for each |
| [schemas](schemas.md) | Both gateways hold a message to a table that is derived from its schema |
| [bytes-of-a-credit-transfer](bytes-of-a-credit-transfer.md) | Letters leave less often, fill their dispatches and are packed with a dictionary |
| [iso-20022](iso-20022.md) | A transaction that cannot be paid is cancelled, so that its rejection stays true |
| [claims-of-transactions](claims-of-transactions.md) | An order that moves nothing locks the other spelling of a `TxId` |
| [One way to pay](one-way-to-pay.md) | One call over a state machine with no I/O, and what its simulator found |
| [One name for a payment](one-name-for-a-payment.md) | Other spellings are refused, and found through the account's index. A salted commitment tells a resend from another transaction |
| [The names of a payment](the-names-of-a-payment.md) | One function gives a payment's references, and one ranks its outcomes |
| [Silence is no proof](silence-is-no-proof.md) | A search ends in found, absent over a range of heights, or unknown |
| [One path for messages](one-path-for-messages.md) | Every kind of ISO 20022 message is checked whole before anything is sent |
| [One present](one-present.md) | Leaders keep to the common time, and gateways to the chain's |
| [guesses](guesses.md) | A closed network answers a true guess as it does a false one |
| [terms](terms.md) | All references of terms come from one name, so each step is safe to repeat |
| [reporting-payments](reporting-payments.md) | A report says only what is proved |
| [read-barrier](read-barrier.md) | A quorum confirms each read of the present |
| [current-state](current-state.md), [known-height](known-height.md) | Neither a client nor a node passes an old state off as the present one |
| [python-client](python-client.md), [second-verifier](second-verifier.md) | A second implementation, from the specification |
| [python-without-state](python-without-state.md) | The Python client sends first, and searches only for what came before version 5 |
| [python-gathering](python-gathering.md) | The first of several Python threads sends the payments of all as bulks |
| [heavy-waves](heavy-waves.md) | Whose vote a quorum waits for under a heavy load with 29% down, and remedies that lost |
| [one-core](one-core.md) | The ticks that slowed lattice payments, and what 150 and 499 validators of one core serve |
| [quicker-blocks](quicker-blocks.md) | Where the time goes with a block every 250 ms |
| [safe-defaults-for-clients](safe-defaults-for-clients.md) | A client reports only what it can know, and finds its checkpoint beside the genesis |
| [far-nodes](far-nodes.md) | Commands take few round trips |

| Testing | Decision |
|---|---|
| [simulator](simulator.md), [simulating-version-4](simulating-version-4.md) | Only the shell is simulated |
| [closed-test-networks](closed-test-networks.md) | Tests run on closed networks, with only their party's rights |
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
| [judging](judging.md) | A judge that ends soon after a run on many machines, and runs that follow one another |
| [national-run](national-run.md) | Lattice payments at a nation's rate on 150 machines, and 500 validators |
| [figures-of-0.4](figures-of-0.4.md) | Every run that was made for releases 0.4.0 and 0.4.1, beside 0.3 where that was measured |
| [measuring-0.4](measuring-0.4.md) | The cost of the clearing ledger, a large state, quick blocks, halts, and why acceptances missed their blocks |
| [promises-of-0.5](promises-of-0.5.md) | Each promise of release 0.5 against a record of banks under faults, and three wrong answers that it found |
| [measuring-0.5](measuring-0.5.md) | Release 0.5 beside 0.4.1 on one machine: a payment's cost, the gateway, a full window, 100 million accounts, and a library that gained too little |
| [where-the-time-goes](where-the-time-goes.md) | The main job and the national run at full size, beside their limits |
| [timeline](timeline.md), [whole-machine](whole-machine.md) | Where a block's time goes, and a machine's |
| [throughput](throughput.md), [capacity](capacity.md) | What real nodes carry, and how they take an overload |
| [cheaper-payments](cheaper-payments.md) | Huge pages for a node, interleaved hashes, a shorter serial part, and what stands between a node and its aims for time and bytes |
| [draft-to-vote](draft-to-vote.md) | What is hashed as a batch arrives, what waits for the verdict, and why a payment costs little less than in 0.4.1 |
| [payment-cost](payment-cost.md) | What a payment costs a validator, and why it is hardly less than in 0.3 |
| [block-limits](block-limits.md) | Why new networks have blocks of 64 MiB, and version 5 twice the outcomes |
| [idle-cores](idle-cores.md) | Why nodes saturated with idle cores: slices side by side, even ticks and fewer places at a relay |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of 0.4.1 cost in waits, rates and memory |
