# Bugs

Each says who found the bug, how it showed, its cause, the fix and the test. The manual lists [those that are open](../../docs/known-issues.md).

- [One node's refusal ended `account follow` in an outage](a-refusal-hid-an-outage.md)
- [A stranger's memo ran as a formula, stopped a booking, or split a line](a-strangers-memo-was-more-than-text.md)
- [A newcomer counted one that never started as reached](absent-newcomer-counted.md)
- [A transaction that an accepted hold had paid got RJCT](accepted-hold-got-a-rejection.md)
- [Two messages advised a step that paid twice](advice-that-paid-twice.md)
- [A burst's harm outlasted it](after-a-burst.md)
- [The option for pruned references covered later holes too](allowed-hole-covered-later-payments.md)
- [`checkpoint prove` failed through a node of release 0.1](anchor-below-the-checkpoint.md)
- [One cent made an expired hold read `accepted`](another-payment-ended-a-hold.md)
- [A node took another validator's signing record for its own](anothers-signing-record.md)
- [Two wrong answers after a freeze](answers-after-a-freeze.md)
- [The inbox believed anyone's return, and a message in another bank's name](anyone-could-return-any-payment.md)
- [The API differed from its page in four ways](api-differs-from-its-page.md)
- [Operators approved what a lying node described](approval-of-a-liars-description.md)
- [Readers of old statements use up a node's open files](archive-reads-use-up-files.md)
- [An audit called history missing that its node was still fetching](audit-did-not-wait-for-its-node.md)
- [An audit failed a true history](audit-failed-true-history.md)
- [`audit` and `export` failed in a halt if the node had an `admin` address](audit-in-a-halt.md)
- [An audit called a certificate `missing` that its node was about to fetch](audit-missed-an-unsurveyed-certificate.md)
- [An audit passed data that it had not read, and left out approvers](audit-passed-unread-data.md)
- [A node could hand its whole backlog back just after a halt](backlog-handed-back-after-a-halt.md)
- [A backup read the network by its link keys](backup-read-the-network-by-its-link-keys.md)
- [A backup without `signing.mark` forked the chain](backup-without-its-mark-forks.md)
- [Backups from before the launch began a second chain](backups-from-before-the-launch-fork.md)
- [A backup that was written over the signing record in place forked the chain](backups-written-in-place-fork.md)
- [A bad sector stopped a node, and found damage was forgotten](bad-sector-stopped-a-node.md)
- [A balance without the payment that had just been acknowledged](balance-before-a-receipt.md)
- [A forger's lie got the true validator banned from sync](ban-outlasted-the-forger.md)
- [A payment under a BIC in small letters is paid again by its transaction](bic-in-another-case-pays-again.md)
- [A removed BIC was paid to a member id with the same letters](bic-was-paid-to-a-member-id.md)
- [With a slow clock, one node held back payments or gave an old balance](block-from-the-future-counted-as-recent.md)
- [One account made a block that no node could replay](block-that-no-node-could-replay.md)
- [Blocks that were full by their bytes did not count as full](blocks-full-of-bytes.md)
- [A few clients' bulks shut every other client out](bulks-shut-out-single-payments.md)
- [One burst all but stops the chain on slow links](burst-halts-slow-links.md)
- [Busy followers shut out a quiet one](busy-guests-shut-out-another.md)
- [A cache showed a stranger a closed account](cache-showed-a-closed-account.md)
- [The simulator waited for a change that was rightly postponed](calm-waited-for-a-lost-applicant.md)
- [A camt.053 booked an open hold as a paid transfer](camt-booked-an-open-hold.md)
- [A lost certificate was never asked of a follower that had it](certificate-was-not-asked-of-a-follower.md)
- [Certificates went while their only keeper was down](certificates-went-without-their-keeper.md)
- [The fault check blamed a sound network](check-blamed-a-sound-network.md)
- [The check for edited references failed in silence](check-for-edited-references-was-off.md)
- [The fault check split a line inside a memo](check-split-a-line-at-a-memo.md)
- [The fault check took a failed read for pruning](check-took-a-failed-read-for-pruning.md)
- [A checkpoint hid a rollback](checkpoint-hid-a-rollback.md)
- [A checkpoint hid a part of an archive from its reader](checkpoint-hid-part-of-an-archive.md)
- [A node wrote a checkpoint of a block that no disk held yet](checkpoint-of-an-unsynced-block.md)
- [The recovery from a theft paid the thief's open hold](claim-freed-a-thiefs-hold.md)
- [A transaction under way was called rejected](claim-was-called-a-rejection.md)
- [A clearing system's name was read as a country, and another bank was paid](clearing-system-was-read-as-a-country.md)
- [Two right clocks did not count, so one wrong clock dated payments](clocks-went-untold.md)
- [In a closed network that prunes, `pay` could not finish a file](closed-network-could-not-finish-a-file.md)
- [`pay` repeated a row that release 0.1 paid from a column during the run](columns-searched-once-a-run.md)
- [Operators' commands went by an old schedule](commands-go-by-an-old-schedule.md)
- [Operators' commands reported failure though they had worked](commands-report-false-failure.md)
- [Copies on or from a FUSE mount passed for the original record](copies-on-fuse-fork.md)
- [A node in a crash loop kept the signer from its standby](crash-loop-kept-the-signer.md)
- [One cut listing ended an audit](cut-listing-ended-an-audit.md)
- [A file that was cut inside a reference paid that row twice](cut-reference-paid-twice.md)
- [One damaged file made a node delete the accounts' keys](damage-deleted-the-keys.md)
- [Damage was never mended, though a good copy existed](damage-never-mended.md)
- [A damaged frame head in `sealed/` cost the later epochs](damaged-head-hid-later-epochs.md)
- [A disk fault under accounts' lattice keys left a node with no remedy that works](damaged-key-stops-a-node.md)
- [A damaged log of references was mended at a megabyte in three seconds](damaged-log-mended-slowly.md)
- [In a closed network, a dated account could not pay from a second machine](dated-account-needed-whole-blocks.md)
- [The check of a dated retry left some orders and outcomes out](dated-check-left-orders-out.md)
- [A dated payment passed the claim of a transaction](dated-payment-passed-a-claim.md)
- [A dated retry could outlive the chain's hold](dated-retry-outlives-the-hold.md)
- [A dated account's retry with another time paid twice](dated-retry-paid-twice.md)
- [A row of dead leaders halts a live quorum](dead-leaders.md)
- [One node that was down failed a dated payment](dead-node-failed-a-dated-payment.md)
- [A report into a dead pipe removed the note of a transfer](dead-reader-forgot-a-transfer.md)
- [Lines that a dead reader had taken were never sent again](dead-reader-lost-payments.md)
- [A lost key took force though its node had declined it](declined-keys-took-force.md)
- [A misnamed column in the directory paid another bank](directory-dropped-a-misnamed-column.md)
- [A disclosure of a rejected order read as settled](disclosure-forged-its-own-verdict.md)
- [An honest lane was shut out while blocks were late](distrusted-lane-shut-out.md)
- [`payment draft --from wallet/account.json` stopped with `pruned`](draft-ignored-the-wallets-record.md)
- [A new draft of a declined hold succeeded, and reserved nothing](draft-of-an-ended-hold-succeeded.md)
- [A draft from `wallet/account.json` used another user's record](draft-used-another-users-record.md)
- [A draft waits for a node that is down, if the other has archived the account's orders](draft-waits-for-a-dead-node.md)
- [A drafter got a paid row signed](drafter-gets-a-paid-row-signed.md)
- [Two drafts with no reference were one payment](drafts-share-a-fresh-reference.md)
- [One node that dripped handovers stopped a command](dripped-handovers.md)
- [A dry run passed the rows of a suspended sender](dry-run-passed-a-suspended-sender.md)
- [A dry run passed without the keys, and a signer was told a wrong life](dry-run-without-keys.md)
- [A row with a later `payment_date`, or another `sender_id`, was paid now](due-dates-were-ignored.md)
- [The `resume` of earlier releases refused a node that was held back](earlier-resume-refuses.md)
- [A `config.toml` that was empty for a moment made a node delete what its keeper lacked](emptied-settings-dropped-the-keepers.md)
- [Liars that lead empty blocks make an honest node hand payments back](empty-blocks-cause-a-hand-back.md)
- [Lying lanes delayed twice as many payments as in release 0.2](empty-cut-ahead.md)
- [A client's certificate that had ended went on paying](ended-client-certificate-went-on-paying.md)
- [A frozen node held up every read of an ended hold](ended-hold-waited-for-a-frozen-node.md)
- [Any error turned a holder's check off](error-turns-check-off.md)
- [An export stored a liar's objects, and those hid the true ones](export-believed-its-node.md)
- [`export` counted bodies as held that its archive had lost](export-called-a-cut-archive-whole.md)
- [An export left out bodies without signatures](export-left-out-unsigned-bodies.md)
- [An export misjudged a stranded node, and a slow one](export-misjudged-its-node.md)
- [An export that an epoch's end overtook could not be restored](export-missed-a-late-handover.md)
- [What an export of release 0.2 added was hidden by a later part](export-of-0.2-hidden-by-a-part.md)
- [An export stopped at a lost body](export-stopped-at-a-lost-body.md)
- [An export replaced, cut or left out good objects](exports-cost-good-objects.md)
- [One failed read made an overtaken rekey report success](failed-read-hid-a-lost-rekey.md)
- [A failed read cost signatures, or stopped a node](failed-reads-cost-too-much.md)
- [A settled long order got `out_of_turn` if its search failed](failed-search-said-out-of-turn.md)
- [One failed upload left a hole that broke audits, `restore` and look-ups](failed-upload-left-a-hole.md)
- [One failing name in the store stopped all uploads](failing-name-stopped-all-uploads.md)
- [A failing proposal held every rotation up](failing-proposal-held-rotations-up.md)
- [One vote for a far height makes a signer refuse all present ones](far-height-at-a-signer.md)
- [No seed drew four faults that halted real networks](faults-that-no-seed-drew.md)
- [Six small letters stopped an inbox for good](few-letters-stopped-an-inbox.md)
- [`conflict` and `too_old` were given for payments that had settled, or later did](final-errors-with-no-proof.md)
- [A file's first run was forgotten once its rows were edited](first-run-was-forgotten.md)
- [The first version of pacs.008 was refused](first-version-of-pacs008-was-refused.md)
- [A flood got another client's transfer handed back, and its test had one client](flood-test-had-one-client.md)
- [`account follow` lost or repeated lines in a power cut](follow-and-a-power-cut.md)
- [`account follow` dropped the lines that release 0.4.1 had kept in doubt](follow-dropped-lines-in-doubt.md)
- [Both clients' `follow` ended when their node came back by a snapshot](follow-ended-when-its-node-refilled.md)
- [After a full disk, `account follow >> log` left a payment on no valid line](follow-glued-a-torn-line.md)
- [`account follow` lost payments in a pipe, and a kill emptied its cursor](follow-lost-lines.md)
- [A crash at the first line of a file stopped `account follow` for good](follow-wedged-at-a-first-line.md)
- [A follower never caught up with very large blocks](follower-behind-large-blocks.md)
- [A follower falls behind under its own clients' load](follower-chokes.md)
- [A Python follower could not save where it started](follower-had-no-first-cursor.md)
- [A follower of an earlier release's validator denied a payment](follower-of-an-old-validator.md)
- [A follower with every block stayed at `catching_up`](follower-stayed-catching-up.md)
- [Forged orders read a closed ledger](forged-orders-read-a-closed-ledger.md)
- [`account forget` let a payment be made again](forget-pays-again.md)
- [The halves of a fork raced for an epoch in their shared archive](fork-halves-share-an-archive.md)
- [A forked Python child hung in SQLite or in a token's library](forked-child-hung-in-a-library.md)
- [A former holder got an account back by a new draft](former-holder-came-back.md)
- [Three more ways to repeat what release 0.1 had paid](former-spellings-paid-again.md)
- [A gateway whose account was frozen said that it was ready](frozen-gateway-said-ready.md)
- [Full blocks gave one lane no room](full-blocks-starved-a-lane.md)
- [Full blocks took 25 GB of memory, and the log's rate is anyone's](full-blocks-took-25-gigabytes.md)
- [On a full disk an order was sent with no note](full-disk-sent-an-unnoted-order.md)
- [A signer with a full disk voted on, and then served nobody](full-signer-disk-stopped-takeover.md)
- [A gap in a gateway's index hid a paid transaction](gap-in-the-index-hid-a-paid-transaction.md)
- [A gateway at its limit on open files cut the caller who had waited longest](gateway-cut-its-oldest-caller.md)
- [Six faults in the gateway's answers and monitoring](gateway-dropped-lists-and-showed-old-holds.md)
- [A gateway paid one cent for 1.00](gateway-kept-guessed-decimals.md)
- [A gateway that was stopped in an outage lost references that it had read](gateway-lost-its-index-in-an-outage.md)
- [A gateway's wrong clock rejected transfers, or paid them early or late](gateways-clock-decided-outcomes.md)
- [A payee called a gateway's receipt invalid](gateways-receipt-failed-at-the-payee.md)
- [`genesis verify` passed a time far ahead, and did not show it](genesis-hid-its-time.md)
- [After blocks were given up, a gateway paid a dated retry twice](given-up-blocks-blinded-an-index.md)
- [A guard did not know whose votes it held](guard-of-another-validator.md)
- [A guest that alone held old bodies was never asked for them](guest-was-never-asked-for-bodies.md)
- [Guests cost a node more than their limits say](guests-outgrow-their-limits.md)
- [A halt just after a correction of the clocks was made up slowly](halt-after-a-clock-step.md)
- [Seed 62043466: a halt for a block whose last holder has no keys](halt-for-a-keyless-holder.md)
- [A halt in which all vote named no cause](halt-with-all-voting-named-no-cause.md)
- [A handover that replaced all of a resumed node's keys held it back again](handover-ended-a-resume.md)
- [A handover or a snapshot of lost blocks failed a true history](handover-of-lost-blocks.md)
- [In an archive with two histories, the chosen one failed on the other's handover](handover-of-the-other-history.md)
- [A handover gives a seat back to a dead process](handover-seats-a-dead-process.md)
- [A handover can seat a validator's former process](handover-seats-a-former-process.md)
- [A hang-up stopped a gateway](hang-up-stopped-a-gateway.md)
- [A backup by hard links passed for an intact signing record](hard-linked-record-passes-for-intact.md)
- [`pay` refuses some rows that no split can harm](harmless-splits-are-refused.md)
- [Seed 508: a node with all its votes said that it was held back](held-back-again.md)
- [Nodes with lost records vouched for an old height](held-back-nodes-vouch.md)
- [Behind a slow link, a hold waited for seven confirmations](hold-waited-for-seven-confirmations.md)
- [Nodes gave up on the time, and dated payments early](holds-gave-up.md)
- [A hole in the last epoch's headers passed for the archive's end](hole-in-the-last-headers.md)
- [Holes in the claims of transactions](holes-in-the-claims-of-transactions.md)
- [Three ways past the note of a transfer with no reference](holes-in-the-note-of-a-transfer.md)
- [The check of the home could cost a node its signer](home-check-held-up-the-lease.md)
- [A stranger's calls kept validators apart](idle-calls-kept-validators-apart.md)
- [`key import` succeeded and stored nothing](import-stored-nothing.md)
- [An incoming hold made a settled dated payment too old](incoming-hold-hid-a-dated-payment.md)
- [A pruned incoming payment stops a dated wallet](incoming-payment-stops-a-dated-wallet.md)
- [`init` hid a lost signing record](init-hides-a-lost-record.md)
- [`init --validator` made a follower in a home with no keys](init-ignores-validator.md)
- [An interrupted `record send` lost the record](interrupted-send-lost-the-record.md)
- [A joining node writes into the archive of another history](joining-node-writes-before-comparing.md)
- [A joint account got its holders' replaced keys](joint-account-takes-retired-keys.md)
- [In JSON, a draft that gave the account away looked empty](json-hides-new-keys.md)
- [The JSON stream could not pass a very large block](json-stream-cut-at-a-large-block.md)
- [The simulator's judge excused too much, and its liars had grown weaker](judge-excused-too-much.md)
- [The judge skipped the date of a block that it read from a disk](judge-missed-a-blocks-date.md)
- [A keeper of another history vouched for this one](keeper-of-another-history.md)
- [Commands and views promised what the chain then did not do](key-commands-misled.md)
- [`key register` and `key claim` reported success, and the validator got no vote](key-commands-report-false-success.md)
- [A key file whose first read failed was never read again](key-file-never-read-again.md)
- [A flipped bit made a key file another key](key-file-without-checksum.md)
- [An operator who could not write to `data/` could make no key](key-needed-a-writable-data-folder.md)
- [A process that got its keys signed at once, beside a voting copy](keyless-process-signs-beside-a-copy.md)
- [Keys stayed in the clear after `key encrypt` and `key retire`](keys-left-in-the-clear.md)
- [The keys of passes and warrants went by their age](keys-of-passes-went-by-age.md)
- [New keys were sealed under a mistyped passphrase](keys-sealed-under-a-typo.md)
- [Under version 4 a key still signs over 5,000 bytes](keys-sign-over-5000-bytes.md)
- [A wallet stopped with `pruned` after it was killed during a payment](killed-payment-stops-a-wallet.md)
- [After a kill, the results called paid rows `not_sent`](killed-run-left-not-sent.md)
- [One peer's low height cleared the mark of a validator that is a quorum by itself](laggard-clears-a-heavy-validators-mark.md)
- [A node that lagged refused the resend of a settled payment](lagging-node-refuses-a-resend.md)
- [Blocks kept missing the lane of a far or badly linked validator](lane-that-blocks-miss.md)
- [Every node could prune the last copy](last-copy-pruned.md)
- [Late messages passed for slow clocks](late-clock-messages.md)
- [An equivocation was not reported if its second vote came late](late-equivocation.md)
- [Four finds in the fixes that are still open](late-finds-in-the-fixes.md)
- [Restarted validators vote late under heavy load, and one once had no state](late-returns-under-load.md)
- [A late `since` paid twice](late-since.md)
- [A signer ended a lease while its node still counted on it](lease-ended-early.md)
- [A left machine took the answers of its validator](left-machine-took-the-answers.md)
- [Machines that validators had left forked the chain](left-machines-fork.md)
- [One liar and one lost disk forked the chain](liar-and-lost-disk-fork.md)
- [One node chose a payment's block and time, and a checkpoint's age](liar-chooses-heights.md)
- [In a halt, one liar chooses the balance that a client shows](liar-chooses-the-balance-in-a-halt.md)
- [Liars decided whether a receiver exists](liars-decide-who-exists.md)
- [Liars flooded each other, and a seed never ended](liars-flooded-the-simulator.md)
- [Light founders set the date](light-founders-set-the-date.md)
- [`light` and `checkpoint take` gave an old block as the tip](light-passed-a-halted-chain.md)
- [`light` passed a node that lacked the remembered block](light-passed-a-node-that-is-behind.md)
- [`light` at times passed two certified histories](light-passed-two-histories-at-times.md)
- [`light --state` replaced its checkpoint's file](light-replaced-its-checkpoint.md)
- [Link keys kept a retired scheme](link-keys-kept-a-retired-scheme.md)
- [Links rested on ML-DSA after its retirement](links-rested-on-a-retired-scheme.md)
- [Verdicts that rested on one node, or on an old state](live-draft-called-void.md)
- [A node that met damage stayed in `catching up` for good](load-waited-for-a-dropped-snapshot.md)
- [Terms of a locked party were called ready](locked-partys-terms-were-called-ready.md)
- [One keeper's word let a node delete its copy](lone-keeper-had-the-last-copy.md)
- [A lone validator's record stayed lost for good](lone-validator-stays-lost.md)
- [Blocks that were full of long bulks did not count as full](long-bulks-never-filled-a-block.md)
- [A long order that could still settle was answered as rejected](long-order-got-an-old-rejection.md)
- [Within the hold, a long order that later settled was answered as rejected](long-order-rejected-within-the-hold.md)
- [Long pages and empty texts took gigabytes](long-pages-and-empty-texts-took-gigabytes.md)
- [Python called a paid hold held if one node had pruned it](look-up-called-a-pruned-hold-held.md)
- [A look-up in a failing archive outlasted its client](look-up-outlasted-its-client.md)
- [A gateway's look-up showed a dated payment in place of an ISO 20022 transaction](look-up-showed-a-dated-payment.md)
- [A look-up, a repeat and a dry run disagreed about one payment](look-ups-and-repeats-disagreed.md)
- [One lost certificate kept out all older ones](lost-certificate-kept-out-older.md)
- [Lost history showed no gap](lost-history-showed-no-gap.md)
- [Keys that were lost long before the cut-off still counted as ready](lost-keys-counted-as-ready.md)
- [One lost link kept a wiped validator out while blocks committed](lost-link-kept-a-wiped-node-out.md)
- [A lost pass cost three blocks](lost-pass-cost-three-blocks.md)
- [Low limits on the log held up other payers](low-log-limits-hit-other-payers.md)
- [A body that was no pacs.008 got 503 while no node answered](malformed-message-got-503.md)
- [Many addresses together could hold any multiple of admission's window](many-addresses-outgrew-the-window.md)
- [After a height of hundreds of rounds, a quorum was slow to go on](many-rounds-slow-a-return.md)
- [A gateway refused a memo just after the raise to version 5](memo-refused-after-the-raise.md)
- [A merge of indexes stopped all uploads](merge-stopped-uploads.md)
- [A migration revived an ended certificate](migration-revived-an-ended-certificate.md)
- [A mistyped bucket became a directory, and a foreign directory was called too new](mistyped-bucket-became-a-directory.md)
- [Three more cuts passed, and past dates were refused](more-cut-files.md)
- [A moved bank paid its resends again](moved-bank-paid-a-resend-again.md)
- [A validator at a keeper's IP address was taken for that keeper](neighbour-was-taken-for-a-keeper.md)
- [A rehearsal with `--network` paid on the real network](network-option-lost-to-variables.md)
- [A validator never catches up under a load that it carried before](never-catches-up.md)
- [A new or reset guard counted as intact after one vote](new-guard-counts-as-intact.md)
- [A new key got the file name of a lost one](new-key-takes-a-lost-name.md)
- [A new node gave a shared archive another id](new-node-renamed-the-archive.md)
- [Followers kept a needed replacement out](new-seat-had-no-place.md)
- [A new seat reported ready before it had its links](new-seat-without-links.md)
- [A new signer that had made a key vouched for older keys](new-signer-vouches-for-old-keys.md)
- [A follower that was started in a halt could not be exported](no-export-from-a-halted-follower.md)
- [A running validator with no key was listed as having no link](no-key-shown-as-no-link.md)
- [No step led back to an export from before a change of keys](no-way-back-to-an-older-export.md)
- [A node could not read root's request to resume](node-could-not-read-a-resume.md)
- [A node kept a false warrant for good](node-kept-a-false-warrant.md)
- [A node refused a dated payment that had a receipt](node-refused-a-paid-dated-payment.md)
- [A stopped `pay` called rows `not_sent` that could still commit](not-sent-replaced-unknown.md)
- [A node refused a proposal on an old state](objection-on-an-old-state.md)
- [Odd joint accounts made every read of the supply megabytes long](odd-joint-accounts-bloated-the-supply.md)
- [An offline copy of a wallet signed a row that another copy had paid](offline-copy-signs-a-paid-row.md)
- [An offline owner signed a long draft, and then a short one of the same reference](offline-long-then-short.md)
- [An old block made a gateway ready in a halt](old-block-made-a-gateway-ready.md)
- [After the raise, a refused start of 0.3 costs the signing record](old-build-rewrites-the-record.md)
- [A draft of release 0.4.1 was paid again after the raise](old-draft-paid-again-after-the-raise.md)
- [A gateway of 0.4.0 rejected the resend of a paid transaction](old-gateway-rejected-a-resend.md)
- [One bit in an old handover stopped a node at every start](old-handover-stopped-a-node.md)
- [The statements around an upgrade from 0.4.1 booked a held payment twice](old-hold-was-booked-twice.md)
- [Old keys can forge a history, or take a laggard's seat](old-keys-forge-a-history.md)
- [An old outcome was given as a reference's newest](old-outcome-below-a-gap.md)
- [Old peers behind relays confirmed a stale node](old-peers-behind-relays.md)
- [Results of release 0.4.0 counted on any network](old-results-counted-on-any-network.md)
- [Results from a longer test network stopped `pay`](old-results-named-a-future-height.md)
- [Three wrong answers about the schedule](old-schedule-and-used-keys.md)
- [Three commands gave an old schedule as today's](old-schedule-given-as-todays.md)
- [An older copy passed for the archive](older-copy-passed-by-an-upload.md)
- [An older cursor repeated lines in a rotated file](older-cursor-repeats-lines.md)
- [A sound quorum stayed apart, since a node knew one address for each validator](one-address-for-each-validator.md)
- [One kind of the uploader's work starved the others](one-backlog-starved-the-uploader.md)
- [One damaged key file kept a signer from starting](one-bad-key-file-stopped-a-signer.md)
- [One bit cost a node all its snapshots, and its error named an intact file](one-bit-cost-all-snapshots.md)
- [One caller could make a gateway take 19 GB](one-caller-filled-a-gateways-memory.md)
- [A node went on deleting bodies long after their other copy was gone](one-check-for-a-run-of-deletions.md)
- [One checkpoint hid another](one-checkpoint-hid-another.md)
- [One client took a server's memory and its queues](one-client-took-the-servers-memory-and-queues.md)
- [One validator whose clock was 9 s fast had every credit transfer rejected](one-fast-leader-rejected-transfers.md)
- [One holder signed for all who shared a token](one-holder-signs-for-all.md)
- [One liar among four nodes stopped every command](one-liar-stops-a-client.md)
- [One lost link made each block slower than the last](one-lost-link-slowed-blocks.md)
- [One node's failure outranked the others' answers](one-node-outranked-the-others.md)
- [One node's unproved word still decided](one-nodes-word-decided.md)
- [One party took all holds](one-party-took-all-holds.md)
- [A burst did harm where only one link is thin](one-thin-link.md)
- [One epoch that a keeper could not read held up all later pruning](one-unreadable-epoch-held-up-pruning.md)
- [Returns and recalls lacked the checks of a pacs.008](only-a-pacs-008-was-read-strictly.md)
- [An output replaced a node's files if they lay behind a link](output-behind-a-link.md)
- [An output lost its access control list](output-drops-an-acl.md)
- [`--out` and `--receipt` wrote over a bank's secret](output-replaced-a-banks-secret.md)
- [An output replaced a genesis and a key](output-replaced-a-genesis-and-a-key.md)
- [An output option replaced an archive's objects](output-replaces-an-archive.md)
- [In a lasting overload, a client's oldest payments waited until it ended](overload-starved-old-payments.md)
- [A rekey that lost its block still reported success, as a draft or when repeated](overtaken-rekey-still-succeeded.md)
- [Readers of drafts and accounts' files dropped fields](own-files-lost-fields.md)
- [A client's own payment was `not_found` in a closed network](own-payment-was-not-found.md)
- [The reader of a pacs.008 dropped what it did not know](pacs008-reader-dropped-fields.md)
- [Signing a paid draft gave `conflict`](paid-draft-got-conflict.md)
- [A node denied a payment that had a receipt](paid-payment-denied.md)
- [A paid reference was called too old](paid-reference-was-called-too-old.md)
- [A paid transaction got ACSC, and later RJCT](paid-transaction-turned-rejected.md)
- [A pass in a file reached too far](pass-file-reached-too-far.md)
- [A read error that passed cost a node its only snapshot](passing-read-error-cost-a-snapshot.md)
- [Three seconds of failed reads left a gap until the next restart](passing-read-error-left-a-gap.md)
- [A past statement still failed in a halt](past-statement-needed-the-present-state.md)
- [`localnet pause` returned before the nodes were frozen](pause-returned-early.md)
- [`pay` flooded a thin uplink with its own resends](pay-floods-its-uplink.md)
- [A payer ignored its timeout, and ended under `nohup`](payer-hangs-or-hangs-up.md)
- [A command gave up on a catch-up that was about to end](payer-left-a-short-catch-up.md)
- [A payment was refused just after the chain had restarted](payment-refused-after-a-restart.md)
- [Restarted peers let a left machine take a vacant seat](peers-forgot-a-successor.md)
- [A wrong PIN was tried again where its refusal could not be noted](pin-retried-on-a-read-only-disk.md)
- [A node whose passphrase came through a pipe exited when it restarted itself](piped-passphrase-read-twice.md)
- [The run of all planted bugs stopped early](planted-bugs-stopped-early.md)
- [Ordinary platforms kept a validator down](platform-conventions.md)
- [A power cut showed an old mark, and the record counted as a copy](power-cut-showed-an-old-mark.md)
- [The page gave a proposal's new value as the present one](present-value-was-the-new-one.md)
- [`schedule propose` was refused for a height that it had chosen itself](proposal-outrun-by-blocks.md)
- [A restarted node answered `pruned` before it had tried a new copy](pruned-before-a-new-copy-was-tried.md)
- [Wrong words about a draft that was paid in a pruned block](pruned-draft-called-paid-now.md)
- [A node answered 410 for what it held or could get](pruned-for-what-a-node-could-get.md)
- [A node pruned into a place that was not its archive](pruned-into-another-place.md)
- [A list with a pruned receipt hid its unpaid rows](pruned-list-hid-unpaid-rows.md)
- [Signed bodies that were put back still counted as unsigned](put-back-bodies-stayed-unsigned.md)
- [Python called an accepted hold held, and signed for holders that did not fit](python-called-an-accepted-hold-held.md)
- [Python called a hold that was made a conflict](python-called-its-hold-a-conflict.md)
- [Python printed a node's control codes, and one rejection was false in an `if`](python-control-codes-and-false-reason.md)
- [Python's statement of a day covered the wrong hours with a zone of `pytz`](python-day-with-pytz.md)
- [Python stopped, hung or erred where the command line did not](python-differed-from-the-command-line.md)
- [Python's drafts lacked two guards of the command line](python-drafts-lacked-two-guards.md)
- [Python failed on every credit transfer that had ended](python-failed-on-an-ended-credit-transfer.md)
- [Python's `Wallet.keys` gave keys that a rekey had replaced](python-gave-a-wallets-replaced-keys.md)
- [Python gave an account keys that were in no file](python-gave-an-account-unsaved-keys.md)
- [Python's drafts lacked their history on nodes with an archive](python-history-missed-the-archive.md)
- [The Python client hung in the child of a `fork`](python-hung-after-a-fork.md)
- [One flipped bit in Python's index let a dated retry pay twice](python-index-hid-a-flipped-bit.md)
- [The Python client deleted a wallet's record of orders](python-lost-its-record.md)
- [After a killed `payment submit`, Python stopped with `pruned`](python-missed-the-machines-notes.md)
- [Python paid a drawn reference twice from a dated account](python-paid-a-drawn-reference-twice.md)
- [A power cut lost or tore a Python wallet's record](python-record-lost-in-a-power-cut.md)
- [Python refused the exact repeat of a settled dated payment](python-refused-an-exact-repeat.md)
- [Three more loops in Python could outlive their timeout](python-repeats-counted-as-progress.md)
- [`pay_many` half paid a list with a row to the sender itself](python-row-to-the-sender.md)
- [Python sealed new keys under a passphrase that the wallet did not have](python-sealed-under-a-stray-passphrase.md)
- [Python showed an ended hold as held](python-showed-an-ended-hold-as-held.md)
- [The Python client signed references that it had not looked for everywhere](python-signed-without-a-whole-search.md)
- [Python's index skipped payments that the node still had](python-skipped-kept-payments.md)
- [With no fault, a Python wallet stopped with `pruned`, and a draft was called altered](python-stopped-with-no-fault.md)
- [`pay_many` never got anywhere on a thin uplink](python-thin-uplink.md)
- [The Python client took a node that was behind for the present](python-took-an-old-block-for-the-present.md)
- [One lying node stopped or misled the Python client](python-took-one-nodes-word.md)
- [Python gave final answers that nothing proved](python-took-unknown-for-no.md)
- [The Python client called a live draft void, and an earlier payment new](python-verdicts-from-an-old-state.md)
- [A lower limit let one bank use up another's quota](quotas-overbooked.md)
- [A quoted name after a space shifted its row](quoted-name-shifted-a-row.md)
- [A reference was paid with its quotes, and again without them](quoted-reference-paid-twice.md)
- [The remedy for a quoted reference paid its row twice](quoted-reference-was-paid-again.md)
- [Of two exports at once, the longer could leave a hole](racing-exports-left-a-hole.md)
- [A request for a node's status could stop the node for good](read-lock-taken-twice.md)
- [Holds, statements and balances were older than a receipt](reads-older-than-a-receipt.md)
- [A node reported ready though its signer could not start again](ready-beside-a-signer-that-cannot-restart.md)
- [Nodes reported ready though they could not vote at the activation](ready-but-unable-to-vote.md)
- [A signer that was rebuilt from its backup trusted a record that a standby had outvoted](rebuilt-signer-trusts-a-stale-record.md)
- [The receipt of an accepted hold did not verify](receipt-of-an-accepted-hold-failed.md)
- [A received payment was called "unpaid, proved"](received-payment-was-called-unpaid.md)
- [A record that began above genesis paid twice](record-above-genesis.md)
- [The Rust client destroyed a wallet's only record](record-deleted.md)
- [A record that named no signer vouched beside a rebuilt one](record-names-no-signer.md)
- [A node took a rehearsal's signing record for its own](record-of-another-network.md)
- [`key replace` took the signing record from under a node of an earlier release](record-replaced-under-an-old-node.md)
- [A record vouched for keys that had signed elsewhere](record-vouched-for-any-keys.md)
- [A machine held all of an account's orders, and its wallet stopped with `pruned`](records-that-did-not-join.md)
- [The recovery from a theft published the thief's message key](recovery-published-the-stolen-key.md)
- [An atomic list with a redated member was called pruned](redated-list-was-called-pruned.md)
- [A faulty validator got all of a node's votes with each new link](redials-multiplied-votes.md)
- [A reference changed on its way, and was paid again](references-changed-on-their-way.md)
- [A spreadsheet saved the reference R1001 as 1001](references-read-as-money.md)
- [An overloaded gateway spent its time on refusals](refusals-starved-a-gateway.md)
- [A message got 400, though it had paid](refused-message-had-paid.md)
- [A refused start tied the record to a signer](refused-start-spoiled-the-record.md)
- [A node refuses every start after a fault that it could get over](refused-starts.md)
- [`key register` erased its key on one node's word](register-erases-on-a-refusal.md)
- [`key register` passed a lost rotation while the node was down](register-passed-a-lost-rotation.md)
- [`key register` gives the seat a key that was stolen](register-takes-a-stolen-key.md)
- [A rejected return was paid after a lost secret](rejected-return-was-paid-after-a-lost-secret.md)
- [A transaction got RJCT, and an older gateway then paid it](rejection-by-a-short-bic-was-not-final.md)
- [`account rekey` sealed the new key under a stray passphrase](rekey-under-a-stray-passphrase.md)
- [By default, a script's rekey gave the account keys that existed only once](rekey-without-a-backup.md)
- [A lying relay kept a node from blaming any lane](relay-shields-a-lane.md)
- [A node went on dropping signatures after their other copy was gone](released-signatures-never-expired.md)
- [The remedy for damage left the record's mark behind](remedy-left-the-mark-behind.md)
- [Repairs destroyed or hid intact bodies](repairs-destroyed-bodies.md)
- [The gateway called a declined hold held](repeat-called-a-declined-hold-held.md)
- [A repeated `genesis descriptor` left no signing record](repeated-descriptor-left-no-record.md)
- [A hold's repeat got `pruned` beside a node that had its block](repeated-hold-was-called-pruned.md)
- [Three more ways in which replaced keys got an account](replaced-keys-again.md)
- [Replaced keys got accounts by four further ways](replaced-keys-came-back.md)
- [Replacing machines in turn lost old blocks](replaced-machines-lost-history.md)
- [A node whose lease had run out denied a payment](replaced-node-confirmed-reads.md)
- [After a key's replacement the new node never voted](replaced-validator-never-votes.md)
- [`key replace` sealed new keys under a stray passphrase](replacement-under-a-stray-passphrase.md)
- [`key register` and `schedule check` overlooked a pending replacement of keys](replacement-voids-a-registration.md)
- [A file that LibreOffice had opened and saved was paid twice](resaved-file-was-paid-twice.md)
- [The resend of a paid transaction gets 503 in a halt](resend-gets-no-status-in-a-halt.md)
- [A resend with the long form of a BIC paid again](resend-with-a-long-bic-paid-again.md)
- [An order was made again under the right spelling of its name](respelt-order-was-made-again.md)
- [A dated payment that was paid under a rare spelling was called too old](respelt-payment-was-called-too-old.md)
- [A payment that was paid under another spelling was called withdrawn](respelt-payment-was-called-withdrawn.md)
- [A restart hid an account's orders](restart-hides-sent-orders.md)
- [A node that restarted itself seemed to have exited](restart-looks-like-an-exit.md)
- [A node's own restart read settings that were meant for later](restart-read-later-settings.md)
- [`restore` cut off the only copy of a handover before it wrote it again](restore-cut-the-last-handover.md)
- [`restore` mended a sealed epoch, and dropped the intact ones after it](restore-dropped-intact-headers.md)
- [`restore` and `export` failed on usable data, or left a node that could not pay](restore-failed-on-a-usable-archive.md)
- [`restore` failed for lost genesis accounts, though the node could pay](restore-failed-though-the-node-could-pay.md)
- [`restore` kept a false history below its checkpoint](restore-kept-a-history-below-a-hole.md)
- [`restore` checked one reading of the headers, and kept another](restore-kept-a-second-reading.md)
- [`restore` left behind history that its archive had](restore-left-history-behind.md)
- [`restore` misjudged a failing store, and its bodies were pruned too soon](restore-misjudged-a-failing-store.md)
- [`restore` succeeded with an archive of another history](restore-passed-a-shorter-history.md)
- [`restore` called a good last copy useless](restore-refused-unsigned-bodies.md)
- [`restore` did not read back the bodies that wait for a keeper](restore-skipped-bodies-that-await-a-keeper.md)
- [`restore` reported success and left damage on the disk](restore-skipped-damage-on-the-disk.md)
- [`restore` stopped at damage that need not have stopped it](restore-stops-at-damage.md)
- [`restore` took no state below an epoch that did not verify](restore-took-no-state-below-a-false-epoch.md)
- [`restore` took a forged history, and refused true ones](restore-trusted-and-refused-wrongly.md)
- [Backups that were restored in a stall forked the chain](restored-backups-fork.md)
- [Signatures that came back still counted as lacking, and were then pruned with no keeper](restored-signatures-counted-as-lacking.md)
- [A node that ran on never heard that its signer was restored, or that its standby had voted](restored-signer-beside-a-running-node.md)
- [A file of results paid a row again that release 0.1 had paid with a padded reference](results-dropped-a-padding.md)
- [A reference with a space inside its quotes was paid twice](results-dropped-a-quoted-padding.md)
- [Results called rows settled that another network had paid](results-kept-another-networks-rows.md)
- [A repeat of `payment submit` wrote `unknown` over settled rows](results-lost-their-outcomes.md)
- [A file's results did not always stop an edited row](results-missed-edited-rows.md)
- [Resumed nodes certified another block below headers that they had verified](resume-below-verified-headers.md)
- [A node was resumed minutes after `resume` had failed](resume-outlived-its-command.md)
- [`resume` took a missing key for an answer](resume-took-a-missing-key-for-an-answer.md)
- [`resume` passed beside an archive that had grown since the node's start](resume-went-by-an-old-survey.md)
- [A resumed download stored a wrong snapshot, which then spoiled the shared archive](resumed-download-spoiled-a-snapshot.md)
- [Resumed nodes wrote over the certified history in their archive](resumed-nodes-wrote-over-their-archive.md)
- [A retention was recorded for the wrong network](retention-of-another-network.md)
- [A slip in the settings deleted history unasked](retention-slips.md)
- [`key retire` erased a key before the handover was safe](retire-before-the-handover-is-safe.md)
- [`key retire` erased a key that a restore needed](retire-erased-the-key-of-a-restore.md)
- [`key retire` erased keys that were needed](retire-erases-a-needed-key.md)
- [An interrupted `key retire` left the private key in its token, unseen](retire-left-the-private-half.md)
- [Seven tries of one payment stopped a wallet](retries-stopped-a-wallet.md)
- [A message that got `reused` had sent its other transactions](reused-message-had-sent-others.md)
- [A new payment under an old TxId got ACSC](reused-txid-was-called-settled.md)
- [A node wrote over another history in epochs that it had read back before](root-vouched-for-another-history.md)
- [Rows were dropped, or paid against their columns, and a list was half paid](rows-dropped-or-misread.md)
- [Behind a replacement of keys, the schedule foretold what could not happen](schedule-behind-a-replacement.md)
- [The schedule named accounts to strangers](schedule-named-accounts-to-strangers.md)
- [`schedule show` failed in a halt](schedule-not-shown-in-a-halt.md)
- [`schedule check`, `show` and `wait` told what would not happen](schedule-tells-what-will-not-happen.md)
- [Scrubs kept a failed upload from its next try](scrubs-starved-a-failed-upload.md)
- [The search for a payment denied receipts, and had no bound](search-for-a-payment.md)
- [Python's search for padded references used up a draft's time limit](search-used-up-a-drafts-time.md)
- [A second archive was called whole with epochs left out](second-archive-skipped-epochs.md)
- [A second descriptor held a founder back at the launch](second-descriptor.md)
- [A repeat of a second draft loses its results](second-draft-loses-its-results.md)
- [The second draft of an expired hold was called made](second-draft-of-an-expired-hold.md)
- [A second process of one validator postponed a change for good](second-process-postponed-a-change.md)
- [Setting the time back left a dated account unable to pay](set-back-locked-a-dated-account.md)
- [A slip in `config.toml` printed a password](settings-error-shows-a-password.md)
- [`pay` gave settled rows a height up to which they were unpaid](settled-rows-were-proved-unpaid.md)
- [Terms that "never will" settle were settled](settled-terms-were-called-impossible.md)
- [Nodes that fetch the same skipped epoch call their archive damaged](shared-fetch-raises-false-damage.md)
- [Shipped files hid a crash loop, ended a stream, and stranded nodes of 0.3](shipped-files-hid-trouble.md)
- [A longer run hid a short export of another history](short-export-hid-a-fork.md)
- [Short halts used up the hold of a long one](short-halts-used-up-the-hold.md)
- [Signatures were dropped before their upload](signatures-dropped-before-upload.md)
- [Signatures wait out a backlog](signatures-wait-out-a-backlog.md)
- [A signed order was sent though its reference had paid with another time](signed-order-skipped-the-dated-check.md)
- [A signer told its operator of keys in its memory, not of its files](signer-answers-from-memory.md)
- [A signer called a draft checked that repeated a payment](signer-called-a-repeat-checked.md)
- [A signer was not told that its guard had been found out](signer-not-told-of-a-rival.md)
- [A signer overlooked the loss of its token's files and keys](signer-overlooked-its-token.md)
- [Commands replaced files that a signer needs](signers-files-replaced.md)
- [A key whose file the signer had lost counted as ready](signers-lost-key-counted-as-ready.md)
- [Signers prepared a block that no node had stored](signers-prepared-an-unstored-block.md)
- [The signer's unit gave up on a token that came up late](signers-unit-gives-up.md)
- [A pruning node left the blocks that it skipped out of its archive](skipped-bodies-miss-the-archive.md)
- [Some skipped bodies reach the archive only by `mend_from`](skipped-bodies-out-of-reach.md)
- [Two runs on one machine both reported `paid_now`](slot-taken-after-the-search.md)
- [One slow clock beside a lost link stalled blocks and misdated payments](slow-clock-beside-a-lost-link.md)
- [A needed voter's slow clock halted the chain for a whole turn of the committee](slow-clock-refused-a-whole-turn.md)
- [A validator with a slow signer cast no votes, and said that it voted](slow-signer-raised-no-alert.md)
- [A flood leaves a slow validator behind](slow-validator-under-a-flood.md)
- [Slow validators delay payments](slow-validators-delay-payments.md)
- [A snapshot never arrives on a thin link](snapshot-on-a-thin-link.md)
- [Three amounts that a comma split were paid short](split-amounts-were-paid-short.md)
- [A split cell changed an amount, or a reference with no trace](split-cell-changed-an-amount.md)
- [A few early skips cost a block 400 ms](split-skips.md)
- [Nodes denied payments that had receipts](stale-answers.md)
- [The Rust client's check of a list's balance could be stale](stale-balance-rust.md)
- [Certificates from an unfinished upload stayed in place of the true ones](stale-certificates-stayed.md)
- [Stale work waited before votes at a signer](stale-work-before-votes.md)
- [A standby that took over heard no clocks](standby-heard-no-clocks.md)
- [A standby resumed on a guard that its active node had found to lack votes](standby-trusts-a-guard-found-lost.md)
- [Standbys that took over knew only dead addresses](standbys-knew-only-dead-addresses.md)
- [A rolled-back node voted below the end of its own archive](start-ignored-the-archive.md)
- [A node that started in a halt withheld its schedule and ended statements](start-in-a-halt-withholds-the-schedule.md)
- [Statements had ids that repeated, or matched nothing](statement-ids-repeated-or-matched-nothing.md)
- [A statement was called closed too early, and a camt.053 misled](statements-had-untrue-figures.md)
- [`keyturn status` said nothing while payments waited](status-hid-a-hold.md)
- [A pacs.028 gave the status of another payment](status-request-answered-for-another-payment.md)
- [`status` counted a stopped validator as voting](stopped-node-counted-as-voting.md)
- [A restore that was stopped looked like damage](stopped-restore-looked-damaged.md)
- [Four stories held only by their seed](stories-that-held-by-their-seed.md)
- [A stranger could show a rejection of someone else's payment](stranger-forged-a-rejection.md)
- [A stream of transfers ends when its node skips to a snapshot](stream-ends-at-a-snapshot.md)
- [A node that could not vote kept the signer](stuck-node-kept-the-signer.md)
- [`account supply` hid the classical money of further assets](supply-hid-classical-money.md)
- [Two seeds missed the limit for a takeover](takeover-judged-too-early.md)
- [A node and its standby restarted each other for ever](takeover-lost-its-lease.md)
- [Open terms could not be checked at nodes that prune](terms-checked-at-pruned-nodes.md)
- [Changed terms were taken for those that had settled](terms-told-by-their-legs.md)
- [Twelve tests failed on an overloaded machine](tests-on-an-overloaded-machine.md)
- [Tests that failed now and then](tests-that-failed-now-and-then.md)
- [A thief withdrew the approval of its victim's new keys](thief-cancelled-the-replacement.md)
- [A thief could hold up the replacement of the keys it had stolen](thief-keeps-the-report-out.md)
- [Over a thin link, a sound bucket failed its audit and took no export](thin-link-to-a-bucket.md)
- [Overlapping submits in Python shared a turn](three-submits-shared-a-turn.md)
- [A store that throttled some objects left lasting gaps](throttled-objects-became-gaps.md)
- [The catching up of time stopped payments, or was missed](time-stopped-payments.md)
- [Times in another zone were a day off](times-were-a-day-off.md)
- [A file was paid against its title, and an amount's tail became a reference](titles-and-decimal-commas-were-passed-over.md)
- [A payment from a token settled, and its command then crashed](token-crashed-a-settled-payment.md)
- [A failing token filled its signer's log](token-fault-filled-the-log.md)
- [`key import` of a key that a token had lost wrote nothing](token-import-writes-nothing.md)
- [Overlapping rekeys destroyed a token wallet's key](token-rekey-destroys-the-new-key.md)
- [Python could not pay from a token wallet that had another one's keys](token-wallet-could-not-pay.md)
- [Operators were told to wait for blocks that were gone](told-to-wait-for-lost-blocks.md)
- [A gateway called a list too old, though one of its payments had settled](too-old-hid-a-settled-member.md)
- [The commands that end a halt failed in one](tools-failed-in-a-halt.md)
- [An export with torn last headers stopped the uploader for good](torn-export-stopped-the-uploader.md)
- [A validator that trailed the chain lost its claims](trailing-claims.md)
- [A transaction was signed and paid after its RjctTm](transaction-settles-after-its-reject-time.md)
- [A paid transaction was looked up as unpaid](transaction-was-looked-up-as-unpaid.md)
- [A `transfer` with no reference paid again after a crash](transfer-repeated-in-doubt.md)
- [Lost tries of settled payments stopped a wallet](tries-of-settled-payments-stopped-a-wallet.md)
- [A true chain was reported as a fork](true-chain-called-a-fork.md)
- [A reader's true fingerprint was called wrong](true-readers-fingerprint-was-called-wrong.md)
- [A store's "try later" was taken for a loss](try-later-was-taken-for-a-loss.md)
- [The signer's turns undid `keyturn resume`](turn-undoes-resume.md)
- [In a long halt, all validators move to standbys that do not know each other](turns-strand-the-standbys.md)
- [Two copies of a home could both sign](two-copies-both-sign.md)
- [Damage to both an epoch and a handover defeated a restore from an early archive](two-damaged-heads-defeat-restore.md)
- [Two false alarms of the simulator](two-false-alarms-of-the-simulator.md)
- [Two followers with one `--out` wrote over each other's lines](two-followers-shared-a-file.md)
- [Two gateways both say `earlier: false` for one payment](two-gateways-both-say-not-earlier.md)
- [Two copies with different holes restore nothing below a checkpoint](two-holed-copies-restore-nothing.md)
- [One liar and one takeover halted the chain for good](two-proposals-and-a-takeover-halt.md)
- [A wallet that held all its orders could not pay through the other client](two-records-in-one-wallet.md)
- [Two lying nodes ended a payment that an honest one never got](two-refusers-ended-a-payment.md)
- [A rekey reported success though another copy's keys had replaced its own](two-rekeys-in-one-block.md)
- [Two rules said what a node serves after a start in a halt](two-rules-for-a-start-in-a-halt.md)
- [A node that could not work was seated, or counted as voting or ready](unable-node-counted-as-able.md)
- [One client freezes the API, or makes a node take gigabytes](unbounded-requests.md)
- [Replaced keys became a holder wherever the check could not be made](unchecked-holders-were-taken.md)
- [Skipped epochs that could not be finished piled up on a pruning node](unfinished-epochs-filled-the-disk.md)
- [A node that nobody heard kept openings for 30 s](unheard-node-keeps-openings.md)
- [A gateway calls an unknown hold `pruned` beside a full node](unknown-hold-is-called-pruned.md)
- [A follower that could answer no read said that it was ready](unlisted-validator-left-a-follower-ready.md)
- [A draft with no reference paid again when its job was repeated](unnamed-draft-paid-twice.md)
- [A transfer with no reference paid again once its note was gone](unnamed-transfer-paid-twice.md)
- [A key file that a node did not need stopped its start](unneeded-key-stops-the-start.md)
- [Headers that could not be read counted as none, or as the node's own](unread-headers-counted-as-none.md)
- [An unreadable newest epoch stops all uploads](unreadable-newest-epoch-stops-uploads.md)
- [A `transfer` was paid twice past one note that its user could not open](unreadable-note-paid-twice.md)
- [A `transfer` was repeated past a note that its user could not read](unreadable-notes-counted-as-none.md)
- [Nodes that could not write their home all ended at the next handover](unwritable-home-halted-a-handover.md)
- [`light` missed a fork, and audits named the wrong approver or cause](verifiers-missed-a-fork-and-misnamed-damage.md)
- [Verifiers passed a fork or damage, and named the wrong approvers](verifiers-passed-what-they-should-not.md)
- [Release 0.4.0 halted networks of version 4 where 0.3 went on](version-4-lost-its-guards.md)
- [Version 6 refused an atomic bulk that it could execute](version-6-refused-a-mixed-bulk.md)
- [Votes went into a call that had ended](votes-went-into-an-ended-call.md)
- [A node vouched for history that it had lost](vouched-for-a-lost-archive.md)
- [A dated order outlived its check, and paid twice](waiting-dated-draft-paid-twice.md)
- [The manual's waits ended long before an epoch of an hour](waits-of-an-epoch.md)
- [Before version 5, a wallet stopped once nodes had pruned one of its orders](wallet-stopped-at-pruned-orders.md)
- [A wallet or a draft stopped with `pruned`, with no fault](wallet-stops-with-no-fault.md)
- [Six more ways in which pruning stopped a wallet](wallets-stopped-by-pruning.md)
- [A whole body was archived as unsigned](whole-body-archived-as-unsigned.md)
- [A wiped node fetched less than it should keep](wiped-node-fetched-too-little.md)
- [A wiped node read its archive at three epochs a second](wiped-node-read-its-archive-slowly.md)
- [A draft was called withdrawn with nothing sent, and then paid](withdrawn-draft-still-paid.md)
- [A right that was withdrawn went on reading](withdrawn-right-went-on-reading.md)
- [Blocks' times ran ahead or behind](wrong-dates.md)
- [The wrong peers confirmed that a read was current](wrong-peers-confirmed-reads.md)
- [Wallets used up a shared token's tries](wrong-pins-lock-the-token.md)
- [Four wrong answers about drafts](wrong-words-about-drafts.md)
