# The journal

Each entry records one [bug](#bugs) or one design decision: the problem, the options with their numbers, the choice, and what failed. Its figures are those of the
build that it was written on. [The docs](../README.md#documentation) describe the product as it is today.

## Decisions that stand

| Consensus and restarts | Decision |
|---|---|
| [voting-rule](voting-rule.md) | Simplex, with one block decided at a time |
| [consensus-core](consensus-core.md) | The voting rules are one crate, which is model-checked as it is |
| [votes](votes.md), [half-certified](half-certified.md) | Votes travel, and a node fetches a certificate only if it lacks one |
| [restarts](restarts.md) | No start trusts its own disk |
| [forgetting-votes](forgetting-votes.md) | A process that may have forgotten a vote never resumes a halt by itself |
| [proposer-time](proposer-time.md) | A block's time is its proposer's, and voters judge it once |
| [seats](seats.md) | The chain names the process that may sign for each validator |
| [leaders](leaders.md), [pace](pace.md) | The order of leaders follows from headers, and dead ones are skipped in idle time |
| [inclusion](inclusion.md) | No rule trusts a count, cost or complaint that liars control |
| [looser-limits](looser-limits.md) | Why the limits of P7 and of two stories were loosened, and what holds now |
| [signer](signer.md) | Keys can live in another process, behind a guard |
| [one-guard](one-guard.md) | Nodes and signers share one guard, and signing is an effect that the core waits for |

| From entry to block | Decision |
|---|---|
| [broadcast](broadcast.md) | Batches and votes take the same relays, on a fixed tick |
| [entry-node](entry-node.md), [failover](failover.md) | Entry nodes check transfers in groups, and clients leave a silent node early |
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
| [narrow-pages](narrow-pages.md) | A plain account takes 185 bytes of memory in place of 267, and SHA-256 bounds execution |
| [key-files](key-files.md) | Long keys are written once, a join resumes, and a large state loads on all workers |
| [state-root](state-root.md), [long-keys](long-keys.md) | Accounts are a dense array under one tree, with fingerprints of long keys |
| [batch-verifier](batch-verifier.md), [ledger-cost](ledger-cost.md), [cores](cores.md) | How transfers are verified and executed, on one core and on four |

| Storage and history | Decision |
|---|---|
| [storage](storage.md), [indexes](indexes.md) | Files that are written once, and no key-value store |
| [fair-queue](fair-queue.md) | One rule for the shares of lanes, clients and guests, and an admission window sized by delay |
| [serving](serving.md) | Guides into bodies, pushed statement pages, and queues in which payments pass reads |
| [reference-index](reference-index.md) | Lasting references are found by hashed runs with filters, which beat fjall and redb |
| [seals](seals.md), [growth](growth.md) | One certificate is kept for each epoch, and what still grows |
| [lean-bodies](lean-bodies.md) | A node catches up without long signatures, and fetches them once it votes |
| [sync](sync.md), [past](past.md), [increments](increments.md) | A node catches up by evidence, votes first, and checks the past afterwards |
| [damage](damage.md), [idle-disk](idle-disk.md) | A start deletes nothing that a crash cannot explain, and an idle node tests its disk |
| [archive](archive.md) | History lives in an object store, with indexes that prove absence |
| [archive-reconciler](archive-reconciler.md) | An object's name fixes its bytes, and one reconciler with no I/O decides what to mend |

| Clients | Decision |
|---|---|
| [paying-once](paying-once.md) | The chain proves what a wallet has paid. Under protocol version 4, the [sent record](version-4.md) replaces reading the whole statement |
| [paying-without-state](paying-without-state.md) | From protocol version 5 a client signs at once, and keeps only a list of the references from before that version |
| [gateway](gateway.md) | The gateway keeps nothing, and gives a final status only on a proof |
| [Proving "unpaid"](proving-unpaid.md) | An index of the verified statement, which is only a cache |
| [gathering-payments](gathering-payments.md) | A teller gathers single payments into bulks, which leave most often when a block is about to close |
| [certificates-on-demand](certificates-on-demand.md) | A client streams certificates only while it is busy, and waits for no single node |
| [one-search-before-signing](one-search-before-signing.md) | A reference is signed only after a search of all the account's orders |
| [payment-files](payment-files.md) | `pay` accepts only what it understands, and no reference that reads as a value |
| [iso-20022](iso-20022.md) | A transaction that cannot be paid is cancelled, so that its rejection stays true |
| [terms](terms.md) | All references of terms come from one name, so each step is safe to repeat |
| [reporting-payments](reporting-payments.md) | A report says only what is proved |
| [read-barrier](read-barrier.md) | A quorum confirms each read of the present |
| [current-state](current-state.md), [known-height](known-height.md) | Neither a client nor a node passes an old state off as the present one |
| [python-client](python-client.md), [second-verifier](second-verifier.md) | A second implementation, from the specification |
| [python-without-state](python-without-state.md) | The Python client sends first, and searches only for what came before version 5 |
| [python-gathering](python-gathering.md) | The first of several Python threads sends the payments of all as bulks |
| [quicker-blocks](quicker-blocks.md) | Where the time goes with a block every 250 ms |
| [safe-defaults-for-clients](safe-defaults-for-clients.md) | A client reports only what it can know, and finds its checkpoint beside the genesis |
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
| [national-run](national-run.md) | Lattice payments at a nation's rate on 150 machines, and 500 validators |
| [timeline](timeline.md), [whole-machine](whole-machine.md) | Where a block's time goes, and a machine's |
| [throughput](throughput.md), [capacity](capacity.md) | What real nodes carry, and how they take an overload |
| [payment-cost](payment-cost.md) | What a payment costs a validator, and why it is hardly less than in 0.3 |
| [block-limits](block-limits.md) | Why new networks have blocks of 64 MiB, and version 5 twice the outcomes |
| [idle-cores](idle-cores.md) | Why nodes saturated with idle cores: slices side by side, even ticks and fewer places at a relay |

## Bugs

Each says who found the bug, how it showed, its cause, the fix and the test. The README lists [those that are open](../README.md#known-issues).

- [One node's refusal ended `account follow` in an outage](bug-a-refusal-hid-an-outage.md)
- [A newcomer counted one that never started as reached](bug-absent-newcomer-counted.md)
- [Two messages advised a step that paid twice](bug-advice-that-paid-twice.md)
- [A burst's harm outlasted it](bug-after-a-burst.md)
- [`checkpoint prove` failed through a node of release 0.1](bug-anchor-below-the-checkpoint.md)
- [A node took another validator's signing record for its own](bug-anothers-signing-record.md)
- [The API differed from its page in four ways](bug-api-differs-from-its-page.md)
- [Operators approved what a lying node described](bug-approval-of-a-liars-description.md)
- [Readers of old statements use up a node's open files](bug-archive-reads-use-up-files.md)
- [An audit failed a true history](bug-audit-failed-true-history.md)
- [`audit` and `export` failed in a halt if the node had an `admin` address](bug-audit-in-a-halt.md)
- [An audit passed data that it had not read, and left out approvers](bug-audit-passed-unread-data.md)
- [A balance without the payment that had just been acknowledged](bug-balance-before-a-receipt.md)
- [Blocks that were full by their bytes did not count as full](bug-blocks-full-of-bytes.md)
- [A few clients' bulks shut every other client out](bug-bulks-shut-out-single-payments.md)
- [One burst all but stops the chain on slow links](bug-burst-halts-slow-links.md)
- [Busy followers shut out a quiet one](bug-busy-guests-shut-out-another.md)
- [The simulator waited for a change that was rightly postponed](bug-calm-waited-for-a-lost-applicant.md)
- [The fault check blamed a sound network](bug-check-blamed-a-sound-network.md)
- [A checkpoint hid a rollback](bug-checkpoint-hid-a-rollback.md)
- [Two right clocks did not count, so one wrong clock dated payments](bug-clocks-went-untold.md)
- [`pay` repeated a row that release 0.1 paid from a column during the run](bug-columns-searched-once-a-run.md)
- [Operators' commands went by an old schedule](bug-commands-go-by-an-old-schedule.md)
- [Operators' commands reported failure though they had worked](bug-commands-report-false-failure.md)
- [Ordinary platforms kept a validator down](bug-platform-conventions.md)
- [A node in a crash loop kept the signer from its standby](bug-crash-loop-kept-the-signer.md)
- [One cut listing ended an audit](bug-cut-listing-ended-an-audit.md)
- [A file that was cut inside a reference paid that row twice](bug-cut-reference-paid-twice.md)
- [Damage was never mended, though a good copy existed](bug-damage-never-mended.md)
- [A damaged frame head in `sealed/` cost the later epochs](bug-damaged-head-hid-later-epochs.md)
- [A disk fault under accounts' lattice keys left a node with no remedy that works](bug-damaged-key-stops-a-node.md)
- [A row of dead leaders halts a live quorum](bug-dead-leaders.md)
- [A report into a dead pipe removed the note of a transfer](bug-dead-reader-forgot-a-transfer.md)
- [`payment draft --from wallet/account.json` stopped with `pruned`](bug-draft-ignored-the-wallets-record.md)
- [A draft from `wallet/account.json` used another user's record](bug-draft-used-another-users-record.md)
- [A draft waits for a node that is down, if the other has archived the account's orders](bug-draft-waits-for-a-dead-node.md)
- [A drafter got a paid row signed](bug-drafter-gets-a-paid-row-signed.md)
- [Two drafts with no reference were one payment](bug-drafts-share-a-fresh-reference.md)
- [One node that dripped handovers stopped a command](bug-dripped-handovers.md)
- [A dry run passed without the keys, and a signer was told a wrong life](bug-dry-run-without-keys.md)
- [A row with a later `payment_date`, or another `sender_id`, was paid now](bug-due-dates-were-ignored.md)
- [The `resume` of earlier releases refused a node that was held back](bug-earlier-resume-refuses.md)
- [Lying lanes delayed twice as many payments as in release 0.2](bug-empty-cut-ahead.md)
- [Any error turned a holder's check off](bug-error-turns-check-off.md)
- [An export left out bodies without signatures](bug-export-left-out-unsigned-bodies.md)
- [An export misjudged a stranded node, and a slow one](bug-export-misjudged-its-node.md)
- [What an export of release 0.2 added was hidden by a later part](bug-export-of-0.2-hidden-by-a-part.md)
- [An export stopped at a lost body](bug-export-stopped-at-a-lost-body.md)
- [One failed read made an overtaken rekey report success](bug-failed-read-hid-a-lost-rekey.md)
- [A settled long order got `out_of_turn` if its search failed](bug-failed-search-said-out-of-turn.md)
- [One failed upload left a hole that broke audits, `restore` and look-ups](bug-failed-upload-left-a-hole.md)
- [One failing name in the store stopped all uploads](bug-failing-name-stopped-all-uploads.md)
- [A flood got another client's transfer handed back, and its test had one client](bug-flood-test-had-one-client.md)
- [`account follow` lost or repeated lines in a power cut](bug-follow-and-a-power-cut.md)
- [Both clients' `follow` ended when their node came back by a snapshot](bug-follow-ended-when-its-node-refilled.md)
- [After a full disk, `account follow >> log` left a payment on no valid line](bug-follow-glued-a-torn-line.md)
- [`account follow` lost payments in a pipe, and a kill emptied its cursor](bug-follow-lost-lines.md)
- [A crash at the first line of a file stopped `account follow` for good](bug-follow-wedged-at-a-first-line.md)
- [A follower never caught up with very large blocks](bug-follower-behind-large-blocks.md)
- [A follower falls behind under its own clients' load](bug-follower-chokes.md)
- [A Python follower could not save where it started](bug-follower-had-no-first-cursor.md)
- [A follower of an earlier release's validator denied a payment](bug-follower-of-an-old-validator.md)
- [`account forget` let a payment be made again](bug-forget-pays-again.md)
- [The halves of a fork raced for an epoch in their shared archive](bug-fork-halves-share-an-archive.md)
- [Three more ways to repeat what release 0.1 had paid](bug-former-spellings-paid-again.md)
- [Full blocks gave one lane no room](bug-full-blocks-starved-a-lane.md)
- [On a full disk an order was sent with no note](bug-full-disk-sent-an-unnoted-order.md)
- [A signer with a full disk voted on, and then served nobody](bug-full-signer-disk-stopped-takeover.md)
- [A guard did not know whose votes it held](bug-guard-of-another-validator.md)
- [Guests cost a node more than their limits say](bug-guests-outgrow-their-limits.md)
- [A halt just after a correction of the clocks was made up slowly](bug-halt-after-a-clock-step.md)
- [Seed 62043466: a halt for a block whose last holder has no keys](bug-halt-for-a-keyless-holder.md)
- [A handover or a snapshot of lost blocks failed a true history](bug-handover-of-lost-blocks.md)
- [A backup by hard links passed for an intact signing record](bug-hard-linked-record-passes-for-intact.md)
- [`pay` refuses some rows that no split can harm](bug-harmless-splits-are-refused.md)
- [Seed 508: a node with all its votes said that it was held back](bug-held-back-again.md)
- [Nodes with lost records vouched for an old height](bug-held-back-nodes-vouch.md)
- [Nodes gave up on the time, and dated payments early](bug-holds-gave-up.md)
- [A hole in the last epoch's headers passed for the archive's end](bug-hole-in-the-last-headers.md)
- [Three ways past the note of a transfer with no reference](bug-holes-in-the-note-of-a-transfer.md)
- [The check of the home could cost a node its signer](bug-home-check-held-up-the-lease.md)
- [`init` hid a lost signing record](bug-init-hides-a-lost-record.md)
- [`init --validator` made a follower in a home with no keys](bug-init-ignores-validator.md)
- [A joining node writes into the archive of another history](bug-joining-node-writes-before-comparing.md)
- [A joint account got its holders' replaced keys](bug-joint-account-takes-retired-keys.md)
- [In JSON, a draft that gave the account away looked empty](bug-json-hides-new-keys.md)
- [The JSON stream could not pass a very large block](bug-json-stream-cut-at-a-large-block.md)
- [The simulator's judge excused too much, and its liars had grown weaker](bug-judge-excused-too-much.md)
- [The judge skipped the date of a block that it read from a disk](bug-judge-missed-a-blocks-date.md)
- [`key register` and `key claim` reported success, and the validator got no vote](bug-key-commands-report-false-success.md)
- [A key file whose first read failed was never read again](bug-key-file-never-read-again.md)
- [A flipped bit made a key file another key](bug-key-file-without-checksum.md)
- [An operator who could not write to `data/` could make no key](bug-key-needed-a-writable-data-folder.md)
- [A process that got its keys signed at once, beside a voting copy](bug-keyless-process-signs-beside-a-copy.md)
- [Keys stayed in the clear after `key encrypt` and `key retire`](bug-keys-left-in-the-clear.md)
- [New keys were sealed under a mistyped passphrase](bug-keys-sealed-under-a-typo.md)
- [Under version 4 a key still signs over 5,000 bytes](bug-keys-sign-over-5000-bytes.md)
- [A wallet stopped with `pruned` after it was killed during a payment](bug-killed-payment-stops-a-wallet.md)
- [After a kill, the results called paid rows `not_sent`](bug-killed-run-left-not-sent.md)
- [One peer's low height cleared the mark of a validator that is a quorum by itself](bug-laggard-clears-a-heavy-validators-mark.md)
- [A node that lagged refused the resend of a settled payment](bug-lagging-node-refuses-a-resend.md)
- [Every node could prune the last copy](bug-last-copy-pruned.md)
- [An equivocation was not reported if its second vote came late](bug-late-equivocation.md)
- [A late `since` paid twice](bug-late-since.md)
- [A signer ended a lease while its node still counted on it](bug-lease-ended-early.md)
- [One liar and one lost disk forked the chain](bug-liar-and-lost-disk-fork.md)
- [One node chose a payment's block and time, and a checkpoint's age](bug-liar-chooses-heights.md)
- [In a halt, one liar chooses the balance that a client shows](bug-liar-chooses-the-balance-in-a-halt.md)
- [Liars decided whether a receiver exists](bug-liars-decide-who-exists.md)
- [Liars flooded each other, and a seed never ended](bug-liars-flooded-the-simulator.md)
- [Light founders set the date](bug-light-founders-set-the-date.md)
- [`light` and `checkpoint take` gave an old block as the tip](bug-light-passed-a-halted-chain.md)
- [`light` passed a node that lacked the remembered block](bug-light-passed-a-node-that-is-behind.md)
- [`light --state` replaced its checkpoint's file](bug-light-replaced-its-checkpoint.md)
- [Verdicts that rested on one node, or on an old state](bug-live-draft-called-void.md)
- [A node that met damage stayed in `catching up` for good](bug-load-waited-for-a-dropped-snapshot.md)
- [A lone validator's record stayed lost for good](bug-lone-validator-stays-lost.md)
- [Blocks that were full of long bulks did not count as full](bug-long-bulks-never-filled-a-block.md)
- [A long order that could still settle was answered as rejected](bug-long-order-got-an-old-rejection.md)
- [Within the hold, a long order that later settled was answered as rejected](bug-long-order-rejected-within-the-hold.md)
- [A look-up in a failing archive outlasted its client](bug-look-up-outlasted-its-client.md)
- [One lost certificate kept out all older ones](bug-lost-certificate-kept-out-older.md)
- [Lost history showed no gap](bug-lost-history-showed-no-gap.md)
- [Keys that were lost long before the cut-off still counted as ready](bug-lost-keys-counted-as-ready.md)
- [A lost pass cost three blocks](bug-lost-pass-cost-three-blocks.md)
- [After a height of hundreds of rounds, a quorum was slow to go on](bug-many-rounds-slow-a-return.md)
- [A merge of indexes stopped all uploads](bug-merge-stopped-uploads.md)
- [A mistyped bucket became a directory, and a foreign directory was called too new](bug-mistyped-bucket-became-a-directory.md)
- [Three more cuts passed, and past dates were refused](bug-more-cut-files.md)
- [A rehearsal with `--network` paid on the real network](bug-network-option-lost-to-variables.md)
- [A validator never catches up under a load that it carried before](bug-never-catches-up.md)
- [A new or reset guard counted as intact after one vote](bug-new-guard-counts-as-intact.md)
- [A new key got the file name of a lost one](bug-new-key-takes-a-lost-name.md)
- [A new node gave a shared archive another id](bug-new-node-renamed-the-archive.md)
- [Followers kept a needed replacement out](bug-new-seat-had-no-place.md)
- [A new seat reported ready before it had its links](bug-new-seat-without-links.md)
- [A new signer that had made a key vouched for older keys](bug-new-signer-vouches-for-old-keys.md)
- [A follower that was started in a halt could not be exported](bug-no-export-from-a-halted-follower.md)
- [A running validator with no key was listed as having no link](bug-no-key-shown-as-no-link.md)
- [A node could not read root's request to resume](bug-node-could-not-read-a-resume.md)
- [A stopped `pay` called rows `not_sent` that could still commit](bug-not-sent-replaced-unknown.md)
- [A node refused a proposal on an old state](bug-objection-on-an-old-state.md)
- [An offline copy of a wallet signed a row that another copy had paid](bug-offline-copy-signs-a-paid-row.md)
- [An offline owner signed a long draft, and then a short one of the same reference](bug-offline-long-then-short.md)
- [Old keys can forge a history, or take a laggard's seat](bug-old-keys-forge-a-history.md)
- [An old outcome was given as a reference's newest](bug-old-outcome-below-a-gap.md)
- [Old peers behind relays confirmed a stale node](bug-old-peers-behind-relays.md)
- [Three wrong answers about the schedule](bug-old-schedule-and-used-keys.md)
- [Three commands gave an old schedule as today's](bug-old-schedule-given-as-todays.md)
- [An older copy passed for the archive](bug-older-copy-passed-by-an-upload.md)
- [An older cursor repeated lines in a rotated file](bug-older-cursor-repeats-lines.md)
- [One kind of the uploader's work starved the others](bug-one-backlog-starved-the-uploader.md)
- [A node went on deleting bodies long after their other copy was gone](bug-one-check-for-a-run-of-deletions.md)
- [One holder signed for all who shared a token](bug-one-holder-signs-for-all.md)
- [One liar among four nodes stopped every command](bug-one-liar-stops-a-client.md)
- [One node's failure outranked the others' answers](bug-one-node-outranked-the-others.md)
- [One node's unproved word still decided](bug-one-nodes-word-decided.md)
- [A burst did harm where only one link is thin](bug-one-thin-link.md)
- [One epoch that a keeper could not read held up all later pruning](bug-one-unreadable-epoch-held-up-pruning.md)
- [An output replaced a node's files if they lay behind a link](bug-output-behind-a-link.md)
- [An output lost its access control list](bug-output-drops-an-acl.md)
- [An output option replaced an archive's objects](bug-output-replaces-an-archive.md)
- [A rekey that lost its block still reported success, as a draft or when repeated](bug-overtaken-rekey-still-succeeded.md)
- [A node denied a payment that had a receipt](bug-paid-payment-denied.md)
- [A read error that passed cost a node its only snapshot](bug-passing-read-error-cost-a-snapshot.md)
- [`localnet pause` returned before the nodes were frozen](bug-pause-returned-early.md)
- [`pay` flooded a thin uplink with its own resends](bug-pay-floods-its-uplink.md)
- [A payer ignored its timeout, and ended under `nohup`](bug-payer-hangs-or-hangs-up.md)
- [A command gave up on a catch-up that was about to end](bug-payer-left-a-short-catch-up.md)
- [A payment was refused just after the chain had restarted](bug-payment-refused-after-a-restart.md)
- [A node whose passphrase came through a pipe exited when it restarted itself](bug-piped-passphrase-read-twice.md)
- [`schedule propose` was refused for a height that it had chosen itself](bug-proposal-outrun-by-blocks.md)
- [A restarted node answered `pruned` before it had tried a new copy](bug-pruned-before-a-new-copy-was-tried.md)
- [Wrong words about a draft that was paid in a pruned block](bug-pruned-draft-called-paid-now.md)
- [A node answered 410 for what it held or could get](bug-pruned-for-what-a-node-could-get.md)
- [A node pruned into a place that was not its archive](bug-pruned-into-another-place.md)
- [A list with a pruned receipt hid its unpaid rows](bug-pruned-list-hid-unpaid-rows.md)
- [Signed bodies that were put back still counted as unsigned](bug-put-back-bodies-stayed-unsigned.md)
- [Python printed a node's control codes, and one rejection was false in an `if`](bug-python-control-codes-and-false-reason.md)
- [Python's statement of a day covered the wrong hours with a zone of `pytz`](bug-python-day-with-pytz.md)
- [Python's drafts lacked two guards of the command line](bug-python-drafts-lacked-two-guards.md)
- [Python's `Wallet.keys` gave keys that a rekey had replaced](bug-python-gave-a-wallets-replaced-keys.md)
- [Python gave an account keys that were in no file](bug-python-gave-an-account-unsaved-keys.md)
- [Python's drafts lacked their history on nodes with an archive](bug-python-history-missed-the-archive.md)
- [The Python client hung in the child of a `fork`](bug-python-hung-after-a-fork.md)
- [The Python client deleted a wallet's record of orders](bug-python-lost-its-record.md)
- [After a killed `payment submit`, Python stopped with `pruned`](bug-python-missed-the-machines-notes.md)
- [A power cut lost or tore a Python wallet's record](bug-python-record-lost-in-a-power-cut.md)
- [Three more loops in Python could outlive their timeout](bug-python-repeats-counted-as-progress.md)
- [`pay_many` half paid a list with a row to the sender itself](bug-python-row-to-the-sender.md)
- [Python sealed new keys under a passphrase that the wallet did not have](bug-python-sealed-under-a-stray-passphrase.md)
- [The Python client signed references that it had not looked for everywhere](bug-python-signed-without-a-whole-search.md)
- [With no fault, a Python wallet stopped with `pruned`, and a draft was called altered](bug-python-stopped-with-no-fault.md)
- [`pay_many` never got anywhere on a thin uplink](bug-python-thin-uplink.md)
- [The Python client took a node that was behind for the present](bug-python-took-an-old-block-for-the-present.md)
- [One lying node stopped or misled the Python client](bug-python-took-one-nodes-word.md)
- [The Python client called a live draft void, and an earlier payment new](bug-python-verdicts-from-an-old-state.md)
- [A lower limit let one bank use up another's quota](bug-quotas-overbooked.md)
- [A quoted name after a space shifted its row](bug-quoted-name-shifted-a-row.md)
- [The remedy for a quoted reference paid its row twice](bug-quoted-reference-was-paid-again.md)
- [Of two exports at once, the longer could leave a hole](bug-racing-exports-left-a-hole.md)
- [A request for a node's status could stop the node for good](bug-read-lock-taken-twice.md)
- [A node reported ready though its signer could not start again](bug-ready-beside-a-signer-that-cannot-restart.md)
- [Nodes reported ready though they could not vote at the activation](bug-ready-but-unable-to-vote.md)
- [A signer that was rebuilt from its backup trusted a record that a standby had outvoted](bug-rebuilt-signer-trusts-a-stale-record.md)
- [A record that began above genesis paid twice](bug-record-above-genesis.md)
- [The Rust client destroyed a wallet's only record](bug-record-deleted.md)
- [A record that named no signer vouched beside a rebuilt one](bug-record-names-no-signer.md)
- [A node took a rehearsal's signing record for its own](bug-record-of-another-network.md)
- [`key replace` took the signing record from under a node of an earlier release](bug-record-replaced-under-an-old-node.md)
- [A record vouched for keys that had signed elsewhere](bug-record-vouched-for-any-keys.md)
- [A machine held all of an account's orders, and its wallet stopped with `pruned`](bug-records-that-did-not-join.md)
- [A faulty validator got all of a node's votes with each new link](bug-redials-multiplied-votes.md)
- [A reference changed on its way, and was paid again](bug-references-changed-on-their-way.md)
- [A spreadsheet saved the reference R1001 as 1001](bug-references-read-as-money.md)
- [A refused start tied the record to a signer](bug-refused-start-spoiled-the-record.md)
- [A node refuses every start after a fault that it could get over](bug-refused-starts.md)
- [`key register` erased its key on one node's word](bug-register-erases-on-a-refusal.md)
- [`key register` gives the seat a key that was stolen](bug-register-takes-a-stolen-key.md)
- [`account rekey` sealed the new key under a stray passphrase](bug-rekey-under-a-stray-passphrase.md)
- [A lying relay kept a node from blaming any lane](bug-relay-shields-a-lane.md)
- [A node went on dropping signatures after their other copy was gone](bug-released-signatures-never-expired.md)
- [The remedy for damage left the record's mark behind](bug-remedy-left-the-mark-behind.md)
- [Repairs destroyed or hid intact bodies](bug-repairs-destroyed-bodies.md)
- [A repeated `genesis descriptor` left no signing record](bug-repeated-descriptor-left-no-record.md)
- [Three more ways in which replaced keys got an account](bug-replaced-keys-again.md)
- [A node whose lease had run out denied a payment](bug-replaced-node-confirmed-reads.md)
- [After a key's replacement the new node never voted](bug-replaced-validator-never-votes.md)
- [`key replace` sealed new keys under a stray passphrase](bug-replacement-under-a-stray-passphrase.md)
- [`key register` and `schedule check` overlooked a pending replacement of keys](bug-replacement-voids-a-registration.md)
- [A file that LibreOffice had opened and saved was paid twice](bug-resaved-file-was-paid-twice.md)
- [A restart hid an account's orders](bug-restart-hides-sent-orders.md)
- [A node that restarted itself seemed to have exited](bug-restart-looks-like-an-exit.md)
- [A node's own restart read settings that were meant for later](bug-restart-read-later-settings.md)
- [`restore` cut off the only copy of a handover before it wrote it again](bug-restore-cut-the-last-handover.md)
- [`restore` mended a sealed epoch, and dropped the intact ones after it](bug-restore-dropped-intact-headers.md)
- [`restore` kept a false history below its checkpoint](bug-restore-kept-a-history-below-a-hole.md)
- [`restore` checked one reading of the headers, and kept another](bug-restore-kept-a-second-reading.md)
- [`restore` left behind history that its archive had](bug-restore-left-history-behind.md)
- [`restore` succeeded with an archive of another history](bug-restore-passed-a-shorter-history.md)
- [`restore` did not read back the bodies that wait for a keeper](bug-restore-skipped-bodies-that-await-a-keeper.md)
- [`restore` reported success and left damage on the disk](bug-restore-skipped-damage-on-the-disk.md)
- [`restore` stopped at damage that need not have stopped it](bug-restore-stops-at-damage.md)
- [`restore` took no state below an epoch that did not verify](bug-restore-took-no-state-below-a-false-epoch.md)
- [`restore` took a forged history, and refused true ones](bug-restore-trusted-and-refused-wrongly.md)
- [Backups that were restored in a stall forked the chain](bug-restored-backups-fork.md)
- [Signatures that came back still counted as lacking, and were then pruned with no keeper](bug-restored-signatures-counted-as-lacking.md)
- [A node that ran on never heard that its signer was restored, or that its standby had voted](bug-restored-signer-beside-a-running-node.md)
- [A file of results paid a row again that release 0.1 had paid with a padded reference](bug-results-dropped-a-padding.md)
- [A reference with a space inside its quotes was paid twice](bug-results-dropped-a-quoted-padding.md)
- [A repeat of `payment submit` wrote `unknown` over settled rows](bug-results-lost-their-outcomes.md)
- [A node was resumed minutes after `resume` had failed](bug-resume-outlived-its-command.md)
- [`resume` passed beside an archive that had grown since the node's start](bug-resume-went-by-an-old-survey.md)
- [Resumed nodes wrote over the certified history in their archive](bug-resumed-nodes-wrote-over-their-archive.md)
- [A retention was recorded for the wrong network](bug-retention-of-another-network.md)
- [A slip in the settings deleted history unasked](bug-retention-slips.md)
- [`key retire` erased a key before the handover was safe](bug-retire-before-the-handover-is-safe.md)
- [`key retire` erased keys that were needed](bug-retire-erases-a-needed-key.md)
- [Seven tries of one payment stopped a wallet](bug-retries-stopped-a-wallet.md)
- [A node wrote over another history in epochs that it had read back before](bug-root-vouched-for-another-history.md)
- [Rows were dropped, or paid against their columns, and a list was half paid](bug-rows-dropped-or-misread.md)
- [Behind a replacement of keys, the schedule foretold what could not happen](bug-schedule-behind-a-replacement.md)
- [`schedule show` failed in a halt](bug-schedule-not-shown-in-a-halt.md)
- [`schedule check`, `show` and `wait` told what would not happen](bug-schedule-tells-what-will-not-happen.md)
- [Scrubs kept a failed upload from its next try](bug-scrubs-starved-a-failed-upload.md)
- [The search for a payment denied receipts, and had no bound](bug-search-for-a-payment.md)
- [Python's search for padded references used up a draft's time limit](bug-search-used-up-a-drafts-time.md)
- [A second archive was called whole with epochs left out](bug-second-archive-skipped-epochs.md)
- [A second descriptor held a founder back at the launch](bug-second-descriptor.md)
- [A repeat of a second draft loses its results](bug-second-draft-loses-its-results.md)
- [A slip in `config.toml` printed a password](bug-settings-error-shows-a-password.md)
- [Nodes that fetch the same skipped epoch call their archive damaged](bug-shared-fetch-raises-false-damage.md)
- [Short halts used up the hold of a long one](bug-short-halts-used-up-the-hold.md)
- [Signatures were dropped before their upload](bug-signatures-dropped-before-upload.md)
- [A signer told its operator of keys in its memory, not of its files](bug-signer-answers-from-memory.md)
- [A signer overlooked the loss of its token's files and keys](bug-signer-overlooked-its-token.md)
- [Commands replaced files that a signer needs](bug-signers-files-replaced.md)
- [A key whose file the signer had lost counted as ready](bug-signers-lost-key-counted-as-ready.md)
- [The signer's unit gave up on a token that came up late](bug-signers-unit-gives-up.md)
- [A pruning node left the blocks that it skipped out of its archive](bug-skipped-bodies-miss-the-archive.md)
- [Some skipped bodies reach the archive only by `mend_from`](bug-skipped-bodies-out-of-reach.md)
- [Two runs on one machine both reported `paid_now`](bug-slot-taken-after-the-search.md)
- [A validator with a slow signer cast no votes, and said that it voted](bug-slow-signer-raised-no-alert.md)
- [Slow validators delay payments](bug-slow-validators-delay-payments.md)
- [A snapshot never arrives on a thin link](bug-snapshot-on-a-thin-link.md)
- [Three amounts that a comma split were paid short](bug-split-amounts-were-paid-short.md)
- [A split cell changed an amount, or a reference with no trace](bug-split-cell-changed-an-amount.md)
- [Nodes denied payments that had receipts](bug-stale-answers.md)
- [The Rust client's check of a list's balance could be stale](bug-stale-balance-rust.md)
- [Certificates from an unfinished upload stayed in place of the true ones](bug-stale-certificates-stayed.md)
- [A standby that took over heard no clocks](bug-standby-heard-no-clocks.md)
- [A standby resumed on a guard that its active node had found to lack votes](bug-standby-trusts-a-guard-found-lost.md)
- [A node that started in a halt withheld its schedule and ended statements](bug-start-in-a-halt-withholds-the-schedule.md)
- [`keyturn status` said nothing while payments waited](bug-status-hid-a-hold.md)
- [`status` counted a stopped validator as voting](bug-stopped-node-counted-as-voting.md)
- [A restore that was stopped looked like damage](bug-stopped-restore-looked-damaged.md)
- [A stream of transfers ends when its node skips to a snapshot](bug-stream-ends-at-a-snapshot.md)
- [A node that could not vote kept the signer](bug-stuck-node-kept-the-signer.md)
- [Two seeds missed the limit for a takeover](bug-takeover-judged-too-early.md)
- [A node and its standby restarted each other for ever](bug-takeover-lost-its-lease.md)
- [Two wrong answers after a freeze](bug-answers-after-a-freeze.md)
- [Twelve tests failed on an overloaded machine](bug-tests-on-an-overloaded-machine.md)
- [Tests that failed now and then](bug-tests-that-failed-now-and-then.md)
- [A thief could hold up the replacement of the keys it had stolen](bug-thief-keeps-the-report-out.md)
- [Overlapping submits in Python shared a turn](bug-three-submits-shared-a-turn.md)
- [A store that throttled some objects left lasting gaps](bug-throttled-objects-became-gaps.md)
- [The catching up of time stopped payments, or was missed](bug-time-stopped-payments.md)
- [`key import` of a key that a token had lost wrote nothing](bug-token-import-writes-nothing.md)
- [Overlapping rekeys destroyed a token wallet's key](bug-token-rekey-destroys-the-new-key.md)
- [Python could not pay from a token wallet that had another one's keys](bug-token-wallet-could-not-pay.md)
- [Operators were told to wait for blocks that were gone](bug-told-to-wait-for-lost-blocks.md)
- [An export with torn last headers stopped the uploader for good](bug-torn-export-stopped-the-uploader.md)
- [A `transfer` with no reference paid again after a crash](bug-transfer-repeated-in-doubt.md)
- [Lost tries of settled payments stopped a wallet](bug-tries-of-settled-payments-stopped-a-wallet.md)
- [A true chain was reported as a fork](bug-true-chain-called-a-fork.md)
- [The signer's turns undid `keyturn resume`](bug-turn-undoes-resume.md)
- [In a long halt, all validators move to standbys that do not know each other](bug-turns-strand-the-standbys.md)
- [Two copies of a home could both sign](bug-two-copies-both-sign.md)
- [Damage to both an epoch and a handover defeated a restore from an early archive](bug-two-damaged-heads-defeat-restore.md)
- [Two followers with one `--out` wrote over each other's lines](bug-two-followers-shared-a-file.md)
- [Two copies with different holes restore nothing below a checkpoint](bug-two-holed-copies-restore-nothing.md)
- [One liar and one takeover halted the chain for good](bug-two-proposals-and-a-takeover-halt.md)
- [A wallet that held all its orders could not pay through the other client](bug-two-records-in-one-wallet.md)
- [Two lying nodes ended a payment that an honest one never got](bug-two-refusers-ended-a-payment.md)
- [A rekey reported success though another copy's keys had replaced its own](bug-two-rekeys-in-one-block.md)
- [Two rules said what a node serves after a start in a halt](bug-two-rules-for-a-start-in-a-halt.md)
- [One client freezes the API, or makes a node take gigabytes](bug-unbounded-requests.md)
- [Skipped epochs that could not be finished piled up on a pruning node](bug-unfinished-epochs-filled-the-disk.md)
- [A node that nobody heard kept openings for 30 s](bug-unheard-node-keeps-openings.md)
- [A key file that a node did not need stopped its start](bug-unneeded-key-stops-the-start.md)
- [Headers that could not be read counted as none, or as the node's own](bug-unread-headers-counted-as-none.md)
- [An unreadable newest epoch stops all uploads](bug-unreadable-newest-epoch-stops-uploads.md)
- [A `transfer` was paid twice past one note that its user could not open](bug-unreadable-note-paid-twice.md)
- [A `transfer` was repeated past a note that its user could not read](bug-unreadable-notes-counted-as-none.md)
- [Nodes that could not write their home all ended at the next handover](bug-unwritable-home-halted-a-handover.md)
- [A node vouched for history that it had lost](bug-vouched-for-a-lost-archive.md)
- [The manual's waits ended long before an epoch of an hour](bug-waits-of-an-epoch.md)
- [A wallet or a draft stopped with `pruned`, with no fault](bug-wallet-stops-with-no-fault.md)
- [Six more ways in which pruning stopped a wallet](bug-wallets-stopped-by-pruning.md)
- [A wiped node fetched less than it should keep](bug-wiped-node-fetched-too-little.md)
- [A wiped node read its archive at three epochs a second](bug-wiped-node-read-its-archive-slowly.md)
- [Blocks' times ran ahead or behind](bug-wrong-dates.md)
- [Wallets used up a shared token's tries](bug-wrong-pins-lock-the-token.md)
- [Four wrong answers about drafts](bug-wrong-words-about-drafts.md)
- [Two simulated stalls, and a judge that was too strict](bug-two-simulated-stalls.md)
