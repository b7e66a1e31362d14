# Run with `promtool test rules alerts.test.yml`. Each story lists every alert that then fires.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: a healthy node
    interval: 5s
    input_series:
      - {series: 'up{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_caught_up{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_halted{job="keyturn"}', values: 0+0x240}
      - {series: 'keyturn_cut_off{job="keyturn"}', values: 0+0x240}
      - {series: 'keyturn_follower{job="keyturn"}', values: 0+0x240}
      - {series: 'keyturn_total_weight{job="keyturn"}', values: 4+0x240}
      - {series: 'keyturn_voting_weight{job="keyturn"}', values: 4+0x240}
      - {series: 'keyturn_last_commit_age_seconds{job="keyturn"}', values: 0+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []
  - name: programs that keep restarting, beside one that is upgraded and rolled back, and one that misses scrapes
    interval: 5s
    input_series:
      - {series: 'up{job="keyturn", instance="slow"}', values: 1 0 0 1 0 1 0 0 1 0 1 0 0}
      - {series: 'keyturn_start_time_seconds{job="keyturn", instance="slow"}', values: 0 stale _ 15 stale 25 stale _ 40 stale 50 stale _}
      - {series: 'up{job="keyturn", instance="busy"}', values: 1 0 1 0 1 0 1 0 1 0 1 1 1}
      - {series: 'keyturn_start_time_seconds{job="keyturn", instance="busy"}', values: 7 stale 7 stale 7 stale 7 stale 7 stale 7 7 7}
      - {series: 'keyturn_start_time_seconds{job="keyturn", instance="quick"}', values: 0+5x12}
      - {series: 'keyturn_signer_start_time_seconds{job="keyturn-signer", instance="signer"}', values: 0+5x12}
      - {series: 'keyturn_gateway_start_time_seconds{job="keyturn-gateway", instance="gateway"}', values: 0+5x12}
      - {series: 'up{job="keyturn", instance="upgraded"}', values: 1 1 0 1 1 1 0 0 1+0x4}
      - {series: 'keyturn_start_time_seconds{job="keyturn", instance="upgraded"}', values: 0 0 _ 12 12 12 _ _ 38+0x4}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="KeyturnCrashLoop", instance="slow"}', value: 1}
          - {labels: '{alertname="KeyturnCrashLoop", instance="quick"}', value: 1}
          - {labels: '{alertname="KeyturnCrashLoop", instance="signer"}', value: 1}
          - {labels: '{alertname="KeyturnCrashLoop", instance="gateway"}', value: 1}
  - name: a gap in history that is filled after twenty minutes
    interval: 1m
    input_series:
      - {series: 'keyturn_history_gaps{job="keyturn"}', values: 1+0x19 0+0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="KeyturnHistoryMissing"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 21m
        exp_samples: []
  - name: a node that prunes and finds no keeper
    interval: 1m
    input_series:
      - {series: 'keyturn_epochs_without_keeper{job="keyturn"}', values: 1+0x19}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="KeyturnHistoryHasNoKeeper"}', value: 1}
  - name: three of four vote
    interval: 5s
    input_series:
      - {series: 'keyturn_voting_weight{job="keyturn"}', values: 3+0x240}
      - {series: 'keyturn_total_weight{job="keyturn"}', values: 4+0x240}
      - {series: 'keyturn_follower{job="keyturn"}', values: 0+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65s
        exp_samples:
          - {labels: '{alertname="KeyturnQuorumAtRisk"}', value: 1}
  - name: a restart of forty seconds
    interval: 5s
    input_series:
      - {series: 'keyturn_voting_weight{job="keyturn"}', values: 3+0x8 4+0x20}
      - {series: 'keyturn_total_weight{job="keyturn"}', values: 4+0x240}
      - {series: 'keyturn_follower{job="keyturn"}', values: 0+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65s
        exp_samples: []
  - name: a follower with few links
    interval: 5s
    input_series:
      - {series: 'keyturn_voting_weight{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_total_weight{job="keyturn"}', values: 4+0x240}
      - {series: 'keyturn_follower{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_validator_missing{job="keyturn", validator="3", operator="dune", reason="no_link"}', values: 1+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []
  - name: a healthy standby
    interval: 5s
    input_series:
      - {series: 'keyturn_standing{job="keyturn", standing="standby"}', values: 1+0x240}
      - {series: 'keyturn_voting_weight{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_total_weight{job="keyturn"}', values: 4+0x240}
      - {series: 'keyturn_follower{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_stranded{job="keyturn"}', values: 0+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []
  - name: a follower whose only peer has left the committee
    interval: 5s
    input_series:
      - {series: 'keyturn_stranded{job="keyturn"}', values: 1+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65s
        exp_samples:
          - {labels: '{alertname="KeyturnStranded"}', value: 1}
  - name: a halt pages within seconds
    interval: 5s
    input_series:
      - {series: 'keyturn_voting_weight{job="keyturn"}', values: 2+0x240}
      - {series: 'keyturn_total_weight{job="keyturn"}', values: 4+0x240}
      - {series: 'keyturn_follower{job="keyturn"}', values: 0+0x240}
      - {series: 'keyturn_halted{job="keyturn"}', values: 1+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15s
        exp_samples:
          - {labels: '{alertname="KeyturnHalted"}', value: 1}
  - name: a node that started during a halt
    interval: 5s
    input_series:
      - {series: 'keyturn_voting_weight{job="keyturn"}', values: 2+0x240}
      - {series: 'keyturn_total_weight{job="keyturn"}', values: 4+0x240}
      - {series: 'keyturn_follower{job="keyturn"}', values: 0+0x240}
      - {series: 'keyturn_halted{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_caught_up{job="keyturn"}', values: 0+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="KeyturnHalted"}', value: 1}
          - {labels: '{alertname="KeyturnQuorumAtRisk"}', value: 1}
  - name: a node that is cut off
    interval: 5s
    input_series:
      - {series: 'keyturn_cut_off{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_follower{job="keyturn"}', values: 0+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15s
        exp_samples:
          - {labels: '{alertname="KeyturnCutOff"}', value: 1}
  - name: one link stays missing
    interval: 5s
    input_series:
      - {series: 'keyturn_validator_missing{job="keyturn", validator="3", operator="dune", reason="no_link"}', values: 1+0x240}
      - {series: 'keyturn_follower{job="keyturn"}', values: 0+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KeyturnLinkMissing"}', value: 1}
  - name: a home that cannot be written
    interval: 5s
    input_series:
      - {series: 'keyturn_home_unwritable{job="keyturn"}', values: 1+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="KeyturnHomeUnwritable"}', value: 1}
  - name: a hung disk
    interval: 5s
    input_series:
      - {series: 'keyturn_disk_slow{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_caught_up{job="keyturn"}', values: 0+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KeyturnDiskHoldsNodeUp"}', value: 1}
          - {labels: '{alertname="KeyturnNotCaughtUp"}', value: 1}
  - name: a disk that fills up
    interval: 1m
    input_series:
      - {series: 'keyturn_disk_left_seconds{job="keyturn"}', values: 1123200+0x130 0+0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="KeyturnDiskFillingUp"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 170m
        exp_samples:
          - {labels: '{alertname="KeyturnDiskFillingUp"}', value: 1}
          - {labels: '{alertname="KeyturnDiskNearlyFull"}', value: 1}
  - name: no commits and no halt
    interval: 5s
    input_series:
      - {series: 'keyturn_last_commit_age_seconds{job="keyturn"}', values: 20+0x240}
      - {series: 'keyturn_caught_up{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_halted{job="keyturn"}', values: 0+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5s
        exp_samples:
          - {labels: '{alertname="KeyturnNoCommits"}', value: 1}
  - name: a slow node and a fast gateway, beside a node that has started in a halt
    interval: 5s
    input_series:
      - {series: 'keyturn_clock_offset_seconds{job="keyturn", instance="slow"}', values: -9+0x240}
      - {series: 'keyturn_halted{job="keyturn", instance="slow"}', values: 0+0x240}
      - {series: 'keyturn_clock_offset_seconds{job="keyturn", instance="late"}', values: 900+0x240}
      - {series: 'keyturn_halted{job="keyturn", instance="late"}', values: 1+0x240}
      - {series: 'keyturn_gateway_clock_offset_seconds{job="keyturn-gateway"}', values: 9+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~".*Clock.*"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KeyturnClockWrong"}', value: 1}
          - {labels: '{alertname="KeyturnGatewayClockWrong"}', value: 1}
  - name: a node that is down
    interval: 5s
    input_series:
      - {series: 'up{job="keyturn"}', values: 0+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="KeyturnNodeDown"}', value: 1}
  - name: a twin
    interval: 5s
    input_series:
      - {series: 'keyturn_standing{job="keyturn", standing="twin"}', values: 1+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5s
        exp_samples:
          - {labels: '{alertname="KeyturnNeedsOperator"}', value: 1}
  - name: a missing key
    interval: 5s
    input_series:
      - {series: 'keyturn_standing{job="keyturn", standing="missing_key"}', values: 1+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KeyturnNotVoting"}', value: 1}
  - name: a migration in trouble
    interval: 5s
    input_series:
      - {series: 'keyturn_coming_key_unusable{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_pending_unregistered{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_pending_postponed{job="keyturn"}', values: 1+0x240}
      - {series: 'keyturn_upgrade_needed{job="keyturn"}', values: 1+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KeyturnComingKeyUnusable"}', value: 1}
          - {labels: '{alertname="KeyturnKeyNotRegistered"}', value: 1}
          - {labels: '{alertname="KeyturnActivationPostponed"}', value: 1}
          - {labels: '{alertname="KeyturnUpgradeNeeded"}', value: 1}
  - name: a chain that fills with accounts
    interval: 5s
    input_series:
      - {series: 'keyturn_accounts{job="keyturn", suite="ed25519"}', values: 50+0x240}
      - {series: 'keyturn_accounts{job="keyturn", suite="ml-dsa-65"}', values: 40+0x240}
      - {series: 'keyturn_common_accounts{job="keyturn"}', values: 100+0x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="KeyturnAccountsRunningOut"}', value: 1}
  - name: an overloaded node
    interval: 5s
    input_series:
      - {series: 'keyturn_log_sync_seconds_total{job="keyturn"}', values: 0+3x240}
      - {series: 'keyturn_log_syncs_total{job="keyturn"}', values: 0+30x240}
      - {series: 'keyturn_http_responses_total{job="keyturn", status="429"}', values: 0+9x240}
      - {series: 'keyturn_rounds_skipped_total{job="keyturn", cause="timeout"}', values: 0+1x240}
      - {series: 'keyturn_commit_delay_seconds_bucket{job="keyturn", le="0.5"}', values: 0+5x240}
      - {series: 'keyturn_commit_delay_seconds_bucket{job="keyturn", le="1.0"}', values: 0+10x240}
      - {series: 'keyturn_commit_delay_seconds_bucket{job="keyturn", le="+Inf"}', values: 0+10x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeyturnSlowDisk"}', value: 1}
          - {labels: '{alertname="KeyturnBusy"}', value: 1}
          - {labels: '{alertname="KeyturnRoundsTimeOut"}', value: 1}
          - {labels: '{alertname="KeyturnSlowCommits"}', value: 1}
  - name: one failed read and one equivocation
    interval: 5s
    input_series:
      - {series: 'keyturn_http_responses_total{job="keyturn", status="500"}', values: 0 0 1+0x20}
      - {series: 'keyturn_equivocations_total{job="keyturn"}', values: 0 0 1+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="KeyturnReadErrors"}', value: 1}
          - {labels: '{alertname="KeyturnEquivocation"}', value: 1}
  - name: an archive that is away, and one that is slow and has lost an object
    interval: 1m
    input_series:
      - {series: 'keyturn_archive_failing{instance="away"}', values: 1+0x70}
      - {series: 'keyturn_archive_epochs_behind{instance="away"}', values: 5+0x70}
      - {series: 'keyturn_archive_failing{instance="slow"}', values: 0+0x70}
      - {series: 'keyturn_archive_epochs_behind{instance="slow"}', values: 5+0x70}
      - {series: 'keyturn_archive_damage_total{instance="slow"}', values: 0+0x30 1+0x40}
      - {series: 'keyturn_archive_forked{instance="slow"}', values: 0+0x30 1+0x40}
      - {series: 'keyturn_archive_unpruned_cold_epochs{instance="slow"}', values: 0+0x30 1+0x40}
      - {series: 'keyturn_archive_gaps{instance="slow"}', values: 0+0x30 1+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="KeyturnArchiveFailing"}', value: 1}
          - {labels: '{alertname="KeyturnArchiveBehind"}', value: 1}
          - {labels: '{alertname="KeyturnArchiveDamaged"}', value: 1}
          - {labels: '{alertname="KeyturnArchiveHasGaps"}', value: 1}
          - {labels: '{alertname="KeyturnArchiveTooCold"}', value: 1}
          - {labels: '{alertname="KeyturnArchiveForked"}', value: 1}
  - name: a gateway that does not answer
    interval: 1m
    input_series:
      - {series: 'up{job="keyturn-gateway"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeyturnGatewayDown"}', value: 1}
  - name: a gateway that cannot pay
    interval: 1m
    input_series:
      - {series: 'keyturn_gateway_ready', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeyturnGatewayNotReady"}', value: 1}
  - name: a gateway that has answered payments with no outcome
    interval: 1m
    input_series:
      - {series: 'keyturn_gateway_payments_total{result="unknown"}', values: 0+1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeyturnGatewayPaymentsInDoubt"}', value: 1}
  - name: a gateway that turns callers away
    interval: 1m
    input_series:
      - {series: 'keyturn_gateway_http_answers_total{status="429"}', values: 0+50x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeyturnGatewayBusy"}', value: 1}
  - name: a gateway that takes over two seconds for one payment in a hundred
    interval: 1m
    input_series:
      - {series: 'keyturn_gateway_payment_seconds_bucket{le="2.0"}', values: 0+90x20}
      - {series: 'keyturn_gateway_payment_seconds_bucket{le="5.0"}', values: 0+100x20}
      - {series: 'keyturn_gateway_payment_seconds_bucket{le="+Inf"}', values: 0+100x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeyturnGatewaySlow"}', value: 1}
  - name: a gateway that has many of its payments rejected
    interval: 1m
    input_series:
      - {series: 'keyturn_gateway_payments_total{result="rejected"}', values: 0+20x20}
      - {series: 'keyturn_gateway_payments_total{result="settled"}', values: 0+80x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeyturnGatewayRejections"}', value: 1}
  - name: two gateways at a retirement, of which one gets the new checkpoint
    interval: 1m
    input_series:
      - {series: 'keyturn_gateway_anchored{instance="forgotten"}', values: 1+0x4 0+0x15}
      - {series: 'keyturn_gateway_anchored{instance="restarted"}', values: 1+0x4 0+0x2 1+0x12}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeyturnGatewayUnanchored"}', value: 1}
  - name: a gateway that is called without its token
    interval: 1m
    input_series:
      - {series: 'keyturn_gateway_http_answers_total{status="401"}', values: 0+9x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeyturnGatewayWrongToken"}', value: 1}
  - name: a signer whose standby takes over
    interval: 5s
    input_series:
      - {series: 'keyturn_signer_leased', values: 1+0x10 0+0x2 1+0x40}
      - {series: 'keyturn_signer_refusals_total{reason="no_lease"}', values: 0+0x12 1+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
  - name: a signer that is down
    interval: 5s
    input_series:
      - {series: 'up{job="keyturn-signer"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65s
        exp_samples:
          - {labels: '{alertname="KeyturnSignerDown"}', value: 1}
  - name: a token that is away for a minute
    interval: 5s
    input_series:
      - {series: 'keyturn_signer_failing_keys', values: 1+0x12 0+0x12}
      - {series: 'keyturn_signer_refusals_total{reason="token"}', values: 0+25x12 300+0x12}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="KeyturnSignerTokenFailing"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples: []
  - name: a signer whose disk fails
    interval: 5s
    input_series:
      - {series: 'keyturn_signer_refusals_total{reason="disk"}', values: 0+25x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="KeyturnSignerGuardUnwritable"}', value: 1}
  - name: a signer that no node reaches
    interval: 5s
    input_series:
      - {series: 'keyturn_signer_leased', values: 0+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 125s
        exp_samples:
          - {labels: '{alertname="KeyturnSignerHasNoNode"}', value: 1}
  - name: a signer that loses a key, and later a credential
    interval: 5s
    input_series:
      - {series: 'keyturn_signer_lost_keys', values: 1+0x12 0+0x36}
      - {series: 'keyturn_signer_cannot_restart', values: 0+0x24 1+0x24}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="KeyturnSignerCannotRestart"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KeyturnSignerCannotRestart"}', value: 1}
  - name: a signer that is slow with one signature in five
    interval: 5s
    input_series:
      - {series: 'keyturn_signer_signing_seconds_bucket{le="0.1"}', values: 0+24x240}
      - {series: 'keyturn_signer_signing_seconds_bucket{le="0.25"}', values: 0+30x240}
      - {series: 'keyturn_signer_signing_seconds_bucket{le="+Inf"}', values: 0+30x240}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeyturnSignerSlow"}', value: 1}
  - name: a signer that another validator's node asks
    interval: 5s
    input_series:
      - {series: 'keyturn_signer_refusals_total{reason="wrong_validator"}', values: 0+25x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="KeyturnSignerRefuses"}', value: 1}
  - name: a balance that runs out, beside one that swings and one that falls slowly
    interval: 1m
    input_series:
      - {series: 'keyturn_gateway_balance{job="keyturn-gateway", instance="draining"}', values: 4000-100x20}
      - {series: 'keyturn_gateway_balance{job="keyturn-gateway", instance="slow"}', values: 4000-10x20}
      - {series: 'keyturn_gateway_balance{job="keyturn-gateway", instance="swinging"}', values: 900+0x9 500 900 400 900 600 900 500 900 400 900 900}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeyturnGatewayBalanceRunningOut", instance="draining"}', value: 1}
