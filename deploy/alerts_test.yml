# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: stake shrinks for every producer, not only for one that is cut off
    interval: 1m
    input_series:
      - {series: 'bucketchain_node_info{instance="a", role="producer", chain_id="c"}', values: 1x20}
      - {series: 'bucketchain_node_info{instance="b", role="producer", chain_id="c"}', values: 1x20}
      - {series: 'bucketchain_node_info{instance="h", role="checker", chain_id="c"}', values: 1x20}
      - {series: 'bucketchain_node_reachable_stake_ratio{instance="a"}', values: 1x9 0.75x10}
      - {series: 'bucketchain_node_reachable_stake_ratio{instance="b"}', values: 0+0x20}
      - {series: 'bucketchain_node_reachable_stake_ratio{instance="h"}', values: 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count by (alertname, role) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="BucketchainStakeShrinking", role="producer"}', value: 1}]
  - name: half of the stake stops, and only a gateway is scraped
    interval: 1m
    input_series:
      - {series: 'bucketchain_participation_claimed_responsive_stake_ratio{instance="g"}', values: 1x9 0.5x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="BucketchainStakeUnresponsive"}', value: 1}]
  - name: one disk is steady, one is nearly full, and one fills in 4 hours
    interval: 1m
    input_series:
      - {series: 'bucketchain_node_disk_size_bytes{instance="steady"}', values: 1000x60}
      - {series: 'bucketchain_node_disk_size_bytes{instance="full"}', values: 1000x60}
      - {series: 'bucketchain_node_disk_size_bytes{instance="filling"}', values: 1000x60}
      - {series: 'bucketchain_node_disk_available_bytes{instance="steady"}', values: 200x60}
      - {series: 'bucketchain_node_disk_available_bytes{instance="full"}', values: 90x60}
      - {series: 'bucketchain_node_disk_available_bytes{instance="filling"}', values: 480-2x60}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="BucketchainDiskSpace", instance="full"}', value: 1}
          - {labels: '{alertname="BucketchainDiskSpace", instance="filling"}', value: 1}
  - name: a finding fires at its first sample, with its culprit, for an hour
    interval: 5s
    input_series:
      - {series: 'bucketchain_audit_finding_timestamp_seconds{kind="double_seal", culprit="a quorum of producers"}', values: _x12 60x800}
      - {series: 'bucketchain_audit_finding_timestamp_seconds{kind="double_vote", culprit="host-3"}', values: _x12 60x800}
      - {series: 'bucketchain_audit_finding_timestamp_seconds{kind="invalid_proposal", culprit="producer-1"}', values: _x12 60x800}
      - {series: 'bucketchain_audit_finding_timestamp_seconds{kind="missed_list_deadline", culprit="a quorum of checkers"}', values: _x12 60x800}
    promql_expr_test:
      - expr: count by (alertname, kind, culprit) (ALERTS{alertstate="firing"})
        eval_time: 55s
        exp_samples: []
      - expr: count by (alertname, kind, culprit) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="BucketchainMisconduct", kind="double_seal", culprit="a quorum of producers"}', value: 1}
          - {labels: '{alertname="BucketchainMisconduct", kind="double_vote", culprit="host-3"}', value: 1}
          - {labels: '{alertname="BucketchainMisconduct", kind="invalid_proposal", culprit="producer-1"}', value: 1}
          - {labels: '{alertname="BucketchainMisconduct", kind="missed_list_deadline", culprit="a quorum of checkers"}', value: 1}
      - expr: count by (alertname, kind, culprit) (ALERTS{alertstate="firing"})
        eval_time: 62m
        exp_samples: []
  - name: only a sender that keeps needing lists while others pass is censored
    interval: 5s
    input_series:
      - {series: 'bucketchain_audit_listed_payments{instance="a", sender="victim"}', values: 1+1x12}
      - {series: 'bucketchain_audit_listed_payments{instance="a", sender="once"}', values: 1x12}
      - {series: 'bucketchain_audit_transfers_total{instance="a"}', values: 0+2x12}
      - {series: 'bucketchain_audit_listed_transfers_total{instance="a"}', values: 0+1x12}
      - {series: 'bucketchain_audit_listed_payments{instance="b", sender="everyone"}', values: 1+1x12}
      - {series: 'bucketchain_audit_transfers_total{instance="b"}', values: 0+1x12}
      - {series: 'bucketchain_audit_listed_transfers_total{instance="b"}', values: 0+1x12}
    promql_expr_test:
      - expr: count by (alertname, sender) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="BucketchainCustomerCensored", sender="victim"}', value: 1}
  - name: receipts are slow if blocks are overdue, or if transfers wait while blocks are on time
    interval: 5s
    input_series:
      - {series: 'bucketchain_finality_overdue_seconds_total{instance="gaps"}', values: 0x12 4+4x12}
      - {series: 'bucketchain_finality_overdue_seconds_total{instance="healthy"}', values: 0x12 0.5x12}
      - {series: 'bucketchain_http_receipts_total{instance="backlog", late="true"}', values: 0x12 50+50x12}
      - {series: 'bucketchain_http_receipts_total{instance="backlog", late="false"}', values: 0+500x25}
      - {series: 'bucketchain_http_receipts_total{instance="healthy", late="true"}', values: 0+1x25}
      - {series: 'bucketchain_http_receipts_total{instance="healthy", late="false"}', values: 0+500x25}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="BucketchainSlowReceipts", instance="gaps"}', value: 1}
          - {labels: '{alertname="BucketchainSlowReceipts", instance="backlog"}', value: 1}
  - name: late members are named once, however many nodes report them
    interval: 5s
    input_series:
      - {series: 'bucketchain_participation_host_claimed_unresponsive{instance="a", host="late"}', values: 0x12}
      - {series: 'bucketchain_participation_host_claimed_unresponsive{instance="b", host="late"}', values: 0x12}
      - {series: 'bucketchain_participation_host_claimed_unresponsive{instance="a", host="absent"}', values: 1x12}
      - {series: 'bucketchain_participation_host_claimed_unresponsive{instance="a", host="healthy"}', values: _x9 1 1 stale}
      - {series: 'bucketchain_participation_producer_claimed_missed_ratio{producer="slow"}', values: 0.3x12}
      - {series: 'bucketchain_participation_producer_claimed_late_ratio{producer="slow"}', values: 0.3x12}
      - {series: 'bucketchain_participation_producer_claimed_missed_ratio{producer="healthy"}', values: 0x12}
      - {series: 'bucketchain_participation_producer_claimed_late_ratio{producer="healthy"}', values: 0.25x12}
    promql_expr_test:
      - expr: count by (alertname, host, producer) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="BucketchainHostLate", host="late"}', value: 1}
          - {labels: '{alertname="BucketchainHostLate", host="absent"}', value: 1}
          - {labels: '{alertname="BucketchainProducerMissesTurns", producer="slow"}', value: 1}
  - name: missed votes and backup committees count per block, at any block interval
    interval: 5s
    input_series:
      - {series: 'bucketchain_node_final_number{instance="short"}', values: 0+50x100}
      - {series: 'bucketchain_checker_missed_votes_total{instance="short"}', values: 0+5x100}
      - {series: 'bucketchain_producer_certified_backups_total{instance="short"}', values: 0+100x100}
      - {series: 'bucketchain_node_final_number{instance="long"}', values: 0+5x100}
      - {series: 'bucketchain_checker_missed_votes_total{instance="long"}', values: 0+2x100}
      - {series: 'bucketchain_producer_certified_backups_total{instance="long"}', values: 0+100x100}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="BucketchainMissedVotes", instance="long"}', value: 1}
          - {labels: '{alertname="BucketchainBackupCommittees", instance="long"}', value: 1}
  - name: an audit that checks too little says so
    interval: 5s
    input_series:
      - {series: 'bucketchain_audit_checked_number{instance="healthy"}', values: 1+5x60}
      - {series: 'bucketchain_audit_replaying{instance="healthy"}', values: 1x60}
      - {series: 'bucketchain_audit_checked_number{instance="unreachable"}', values: 7x60}
      - {series: 'bucketchain_audit_lag_seconds{instance="slow"}', values: 0+2x60}
      - {series: 'bucketchain_audit_checked_number{instance="pruned"}', values: 1+5x60}
      - {series: 'bucketchain_audit_replaying{instance="pruned"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="BucketchainAuditBehind", instance="unreachable"}', value: 1}
          - {labels: '{alertname="BucketchainAuditBehind", instance="slow"}', value: 1}
          - {labels: '{alertname="BucketchainAuditNotReplaying", instance="pruned"}', value: 1}
  - name: a backup alerts before it expires, unless a gateway is ready
    interval: 1m
    input_series:
      - {series: 'bucketchain_producer_backup_age_seconds{instance="a"}', values: 0+60x120}
      - {series: 'bucketchain_producer_backup_age_seconds{instance="b"}', values: 90000+60x120}
      - {series: 'bucketchain_checker_bucket_retention_seconds{instance="h"}', values: 7200x120}
      - {series: 'bucketchain_node_info{instance="g", role="gateway"}', values: 1x120}
      - {series: 'bucketchain_node_ready{instance="g"}', values: _x100 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 89m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 95m
        exp_samples: [{labels: '{alertname="BucketchainBackupExpiring"}', value: 1}]
      - {expr: ALERTS, eval_time: 110m, exp_samples: []}
