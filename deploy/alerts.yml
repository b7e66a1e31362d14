# Prometheus alert rules for Keyturn nodes. They expect the scrape job to be named `keyturn`, and
# their times suit the default block of 500 ms. Each names its entry in docs/runbook.md.
groups:
  - name: keyturn-node
    rules:
      - alert: KeyturnNodeDown
        expr: up{job="keyturn"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Read the end of its log. A failed write or an unknown protocol version stops a node.
          runbook: docs/runbook.md#keyturnnodedown
      - alert: KeyturnCrashLoop
        # Each start answers a few scrapes, which begins the time of every other rule anew.
        expr: changes({__name__=~"keyturn(_signer|_gateway)?_start_time_seconds"}[10m]) >= 4
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"
          description: Read its log just before a start. It is a node, a signer or a gateway.
          runbook: docs/runbook.md#keyturncrashloop
      - alert: KeyturnNoCommits
        expr: keyturn_last_commit_age_seconds > 15 and keyturn_caught_up == 1 and keyturn_halted == 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has seen no commit for {{ $value | humanizeDuration }}"
          description: It sees no halt either. /v1/status gives the reason.
          runbook: docs/runbook.md#keyturnnocommits
      - alert: KeyturnClockWrong
        expr: abs(keyturn_clock_offset_seconds) > 3 and keyturn_halted == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the blocks' time"
          description: If all nodes say so, the blocks have a wrong date.
          runbook: docs/runbook.md#keyturnclockwrong
      - alert: KeyturnCutOff
        expr: keyturn_cut_off == 1 and keyturn_follower == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} sees no commits, and hears too few of its peers"
          description: Check its network. `keyturn status` on another node shows whether the chain goes on.
          runbook: docs/runbook.md#keyturncutoff
      - alert: KeyturnNotCaughtUp
        expr: keyturn_caught_up == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is catching up, and turns clients away"
          description: Check that its height rises, and that it reaches its peers.
          runbook: docs/runbook.md#keyturnnotcaughtup
      - alert: KeyturnStranded
        expr: keyturn_stranded == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no link to a validator that votes, and turns clients away"
          description: Name validators of several operators under `peers` in its config.toml.
          runbook: docs/runbook.md#keyturnstranded
      - alert: KeyturnNeedsOperator
        expr: keyturn_standing{standing=~"twin|held_back"} == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has stopped signing: {{ $labels.standing }}"
          description: It will not resume by itself. /v1/status gives the reason.
          runbook: docs/runbook.md#keyturnneedsoperator
      - alert: KeyturnNotVoting
        expr: keyturn_standing{standing=~"waiting|unregistered|missing_key|old_version"} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} casts no votes: {{ $labels.standing }}"
          description: /v1/status gives the reason, and names any missing key.
          runbook: docs/runbook.md#keyturnnotvoting
      - alert: KeyturnDiskHoldsNodeUp
        expr: keyturn_disk_slow == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} hangs, or is too slow for it to keep up"
          description: /v1/status says how long a write takes.
          runbook: docs/runbook.md#keyturndiskholdsnodeup
      - alert: KeyturnSlowDisk
        expr: rate(keyturn_log_sync_seconds_total[5m]) / rate(keyturn_log_syncs_total[5m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A sync takes {{ $value | humanizeDuration }} on {{ $labels.instance }}"
          description: Every vote waits for one. The time includes that of a signer.
          runbook: docs/runbook.md#keyturnslowdisk
      - alert: KeyturnDiskFillingUp
        expr: keyturn_disk_left_seconds < 14 * 86400
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full in {{ $value | humanizeDuration }}"
          description: Add room, or set retention.body_blocks. A node stops when its disk is full.
          runbook: docs/runbook.md#keyturndiskfillingup
      - alert: KeyturnDiskNearlyFull
        expr: keyturn_disk_left_seconds < 86400
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full within a day"
          description: Add room, or set retention.body_blocks. A node stops when its disk is full.
          runbook: docs/runbook.md#keyturndisknearlyfull
      - alert: KeyturnHistoryMissing
        expr: keyturn_history_gaps > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks history that it should keep"
          description: "`history_gaps` in /v1/status has the heights. Unless they are shrinking, add a node that holds them to `peers`, before every node has pruned them."
          runbook: docs/runbook.md#keyturnhistorymissing
      - alert: KeyturnHistoryHasNoKeeper
        expr: keyturn_epochs_without_keeper > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not prune, since too few keepers say that they keep that history"
          description: Its disk fills. Name in `keepers` two nodes that each keep all bodies and signatures or have an archive. Beside an `archive` one keeper is enough, or `archive_is_replicated`.
          runbook: docs/runbook.md#keyturnhistoryhasnokeeper
      - alert: KeyturnBusy
        expr: rate(keyturn_http_responses_total{status="429"}[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps telling clients that it is busy"
          description: A small admission window means that the network is saturated. A full one at its usual size means that this node gets too much of the traffic.
          runbook: docs/runbook.md#keyturnbusy
      - alert: KeyturnReadErrors
        expr: increase(keyturn_http_responses_total{status="500"}[10m]) > 0 or increase(keyturn_disk_damage_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} failed to read its chain"
          description: Its log names the cause.
          runbook: docs/runbook.md#keyturnreaderrors

  # These expect the signers' scrape job to be named `keyturn-signer`.
  - name: keyturn-signer
    rules:
      - alert: KeyturnSignerDown
        expr: up{job="keyturn-signer"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Read the end of its log. Its validator casts no votes while it is down.
          runbook: docs/runbook.md#keyturnsignerdown
      - alert: KeyturnSignerTokenFailing
        expr: keyturn_signer_failing_keys > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The token of {{ $labels.instance }} does not sign"
          description: The signer's log has the token's error. It goes on by itself once the token is back.
          runbook: docs/runbook.md#keyturnsignertokenfailing
      - alert: KeyturnSignerGuardUnwritable
        expr: increase(keyturn_signer_refusals_total{reason="disk"}[1m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write its guard"
          description: Free or repair its disk, and restart it.
          runbook: docs/runbook.md#keyturnsignerguardunwritable
      - alert: KeyturnSignerHasNoNode
        expr: keyturn_signer_leased == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} serves no node"
          description: Its validator casts no votes. `keyturn status` on the validator's nodes says why.
          runbook: docs/runbook.md#keyturnsignerhasnonode
      - alert: KeyturnSignerCannotRestart
        expr: keyturn_signer_cannot_restart + keyturn_signer_lost_keys > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has lost a file or a key that its next start needs"
          description: Do not restart it. Its log says what to put back.
          runbook: docs/runbook.md#keyturnsignercannotrestart
      - alert: KeyturnSignerSlow
        expr: histogram_quantile(0.9, rate(keyturn_signer_signing_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One signature in ten takes over {{ $value | humanizeDuration }} on {{ $labels.instance }}"
          description: Check its disk and its token. Each block waits for three signatures in a row.
          runbook: docs/runbook.md#keyturnsignerslow
      - alert: KeyturnSignerRefuses
        expr: increase(keyturn_signer_refusals_total{reason=~"guard|not_allowed|wrong_validator"}[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has refused a request: {{ $labels.reason }}"
          description: Its log has each refusal. A node or a command has the wrong credential, or someone else has the right one.
          runbook: docs/runbook.md#keyturnsignerrefuses

  - name: keyturn-network
    rules:
      - alert: KeyturnHalted
        expr: keyturn_halted == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "No block commits, as {{ $labels.instance }} sees it"
          description: "`keyturn status` says who is missing and why."
          runbook: docs/runbook.md#keyturnhalted
      - alert: KeyturnQuorumAtRisk
        # A follower or a standby links to only a few validators, so it cannot tell.
        expr: keyturn_voting_weight / keyturn_total_weight <= 0.75 unless keyturn_follower == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the weight is voting"
          description: The chain halts at two thirds. Put off restarts; the page at / shows who is silent.
          runbook: docs/runbook.md#keyturnquorumatrisk
      - alert: KeyturnLinkMissing
        expr: keyturn_validator_missing{reason="no_link"} == 1 unless ignoring(validator, operator, reason) keyturn_follower == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no link to validator {{ $labels.validator }} of {{ $labels.operator }}"
          description: If other nodes have one, look for a firewall or a wrong address. If none has, it is down.
          runbook: docs/runbook.md#keyturnlinkmissing
      - alert: KeyturnEquivocation
        expr: increase(keyturn_equivocations_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: A validator signed two conflicting statements
          description: /v1/equivocations on {{ $labels.instance }} has both.
          runbook: docs/runbook.md#keyturnequivocation
      - alert: KeyturnSlowCommits
        expr: histogram_quantile(0.9, rate(keyturn_commit_delay_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One commit in ten takes over {{ $value | humanizeDuration }}"
          description: Look for overload, slow links or slow disks.
          runbook: docs/runbook.md#keyturnslowcommits
      - alert: KeyturnRoundsTimeOut
        expr: rate(keyturn_rounds_skipped_total{cause="timeout"}[10m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Rounds keep timing out on {{ $labels.instance }}"
          description: Some leaders are up but too slow, or this node hears them late.
          runbook: docs/runbook.md#keyturnroundstimeout

  - name: keyturn-archive
    rules:
      - alert: KeyturnArchiveFailing
        expr: keyturn_archive_failing == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot read or write its archive"
          description: "`keyturn status` has the cause, which may be a mount that does not answer. The node votes on and prunes nothing, so its disk fills."
          runbook: docs/runbook.md#keyturnarchivefailing
      - alert: KeyturnArchiveBehind
        expr: keyturn_archive_epochs_behind > 2 and keyturn_archive_failing == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The archive of {{ $labels.instance }} is {{ $value }} epochs behind"
          description: The store is slow, or `sync_mbit_s` is too low. This is normal while a long history moves in.
          runbook: docs/runbook.md#keyturnarchivebehind
      - alert: KeyturnArchiveDamaged
        expr: increase(keyturn_archive_damage_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found lost or changed objects in its archive"
          description: Its log names them. Find out what writes to the store, or why that loses data.
          runbook: docs/runbook.md#keyturnarchivedamaged
      - alert: KeyturnArchiveHasGaps
        expr: keyturn_archive_gaps > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The archive of {{ $labels.instance }} lacks history that the node cannot supply"
          description: "`keyturn status` names the heights. Add a node that has them to `peers`, or an archive to `mend_from` and restart."
          runbook: docs/runbook.md#keyturnarchivehasgaps
      - alert: KeyturnArchiveTooCold
        expr: keyturn_archive_unpruned_cold_epochs > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot prune {{ $value }} epochs that are in cold storage"
          description: It cannot read them back, so its disk fills. Restore them and restart the node, and let the bucket's lifecycle rule wait longer than the node's retention.
          runbook: docs/runbook.md#keyturnarchivetoocold
      - alert: KeyturnArchiveForked
        expr: keyturn_archive_forked == 1
        labels: {severity: page}
        annotations:
          summary: "The archive of {{ $labels.instance }} holds two histories"
          description: The chain has forked, or has gone on without blocks that it had committed. The archive keeps both. `keyturn audit` names a block of each, so audit each with `--checkpoint`.
          runbook: docs/runbook.md#keyturnarchiveforked

  - name: keyturn-migration
    rules:
      - alert: KeyturnKeyNotRegistered
        expr: keyturn_pending_unregistered == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} lacks a key for the approved proposal"
          description: Run `keyturn key register`, or it stops voting at the activation.
          runbook: docs/runbook.md#keyturnkeynotregistered
      - alert: KeyturnComingKeyUnusable
        expr: keyturn_coming_key_unusable == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot read a key that it will need"
          description: "`keyturn key list` names it, if run as the node's user and with the node's passphrase. Put its file back or mend its passphrase, or the node stops voting at the activation or at its next start."
          runbook: docs/runbook.md#keyturncomingkeyunusable
      - alert: KeyturnHomeUnwritable
        expr: keyturn_home_unwritable == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write its home"
          description: Its log has the cause. Until that is mended it reports ready for no change, its anchor falls behind, and it would not start again.
          runbook: docs/runbook.md#keyturnhomeunwritable
      - alert: KeyturnUpgradeNeeded
        expr: keyturn_upgrade_needed == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} runs a build that lacks a proposed protocol version"
          description: Upgrade it, or it stops at the activation.
          runbook: docs/runbook.md#keyturnupgradeneeded
      - alert: KeyturnAccountsRunningOut
        expr: sum without (suite) (keyturn_accounts) > 0.8 * keyturn_common_accounts
        labels: {severity: ticket}
        annotations:
          summary: The common room for new accounts is nearly used up
          description: Propose a higher `--max-accounts`, or a list of `--openers`.
          runbook: docs/runbook.md#keyturnaccountsrunningout
      - alert: KeyturnActivationPostponed
        expr: keyturn_pending_postponed == 1
        labels: {severity: ticket}
        annotations:
          summary: The approved proposal has been postponed
          description: "`keyturn schedule show` says why, and whom to chase."
          runbook: docs/runbook.md#keyturnactivationpostponed
  # These expect the gateways' scrape job to be named `keyturn-gateway`.
  - name: keyturn-gateway
    rules:
      - alert: KeyturnGatewayDown
        expr: up{job="keyturn-gateway"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Read the end of its log. It does not start unless it reaches a node and has the account's keys.
          runbook: docs/runbook.md#keyturngatewaydown
      - alert: KeyturnGatewayNotReady
        expr: keyturn_gateway_ready == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot pay"
          description: /readyz gives the reason.
          runbook: docs/runbook.md#keyturngatewaynotready
      - alert: KeyturnGatewayClockWrong
        expr: abs(keyturn_gateway_clock_offset_seconds) > 3
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the blocks' time"
          description: Its machine has no time service, or its nodes give blocks late.
          runbook: docs/runbook.md#keyturngatewayclockwrong
      - alert: KeyturnGatewayPaymentsInDoubt
        expr: increase(keyturn_gateway_payments_total{result="unknown"}[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has answered payments with no outcome"
          description: Their callers must send them again. /readyz shows whether it can pay now.
          runbook: docs/runbook.md#keyturngatewaypaymentsindoubt
      - alert: KeyturnGatewayBusy
        expr: increase(keyturn_gateway_http_answers_total{status="429"}[2m]) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} turns callers away"
          description: If the chain keeps up, start another copy.
          runbook: docs/runbook.md#keyturngatewaybusy
      - alert: KeyturnGatewaySlow
        expr: histogram_quantile(0.99, rate(keyturn_gateway_payment_seconds_bucket[5m])) > 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes over two seconds for one payment in a hundred"
          description: Check its processor time, its links to the nodes, and `keyturn status`.
          runbook: docs/runbook.md#keyturngatewayslow
      - alert: KeyturnGatewayRejections
        expr: rate(keyturn_gateway_payments_total{result="rejected"}[5m]) > ignoring (result) 0.1 * rate(keyturn_gateway_payments_total{result="settled"}[5m])
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has many of its payments rejected"
          description: Check the account's balance. A rejection is final, so each needs a new reference.
          runbook: docs/runbook.md#keyturngatewayrejections
      - alert: KeyturnGatewayBalanceRunningOut
        expr: predict_linear(keyturn_gateway_balance[15m], 1800) < 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "At its present rate, the account of {{ $labels.instance }} is empty within half an hour"
          description: Pay money into it. A payment that it does not cover is rejected for good.
          runbook: docs/runbook.md#keyturngatewaybalancerunningout
      - alert: KeyturnGatewayUnanchored
        expr: keyturn_gateway_anchored == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no checkpoint, or one that is too old"
          description: Put a recent checkpoint beside its genesis, and restart it.
          runbook: docs/runbook.md#keyturngatewayunanchored
      - alert: KeyturnGatewayWrongToken
        expr: increase(keyturn_gateway_http_answers_total{status="401"}[5m]) > 10
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is called without its token"
          description: A caller has an old token, or a stranger can reach the gateway.
          runbook: docs/runbook.md#keyturngatewaywrongtoken
