# Prometheus alerting rules. The thresholds assume 100 buckets, and hold for block intervals of up to a few seconds.
groups:
  - name: bucketchain
    rules:
      - alert: BucketchainNodeDown
        expr: up{job="bucketchain"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: "Read its log. It exits after a failed write, or if another process has its keys."
      - alert: BucketchainFinalityStalled
        expr: bucketchain_node_finality_age_seconds > 10
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen no new final block for {{ $value | humanizeDuration }}."
          description: "If every node reports this, see 'After a halt' in docs/operations.md."
      - alert: BucketchainAlarm
        expr: bucketchain_checker_alarm == 1 or bucketchain_producer_halted == 1 or bucketchain_gateway_halted == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped signing or following the chain."
          description: "Its /v1/status gives the reason. Keep its data directory as evidence."
      - alert: BucketchainHeightVoided
        expr: increase(bucketchain_producer_voided_heights_total[10m]) > 0 or increase(bucketchain_checker_void_votes_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saw proven fraud in a sealed block."
          description: "A quorum of producers sealed an invalid block. /v1/fraud-proofs has the proof."
      - alert: BucketchainNodeNotReady
        expr: bucketchain_node_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not voting."
          description: "Its /v1/status gives the reason."
      - alert: BucketchainBackupExpiring
        # A ready gateway has a copy of the state.
        expr: >-
          min(bucketchain_producer_backup_age_seconds) > 0.75 * quantile(0.5, bucketchain_checker_bucket_retention_seconds)
          unless on () (bucketchain_node_ready == 1 and on (instance) bucketchain_node_info{role="gateway"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The newest backup is {{ $value | humanizeDuration }} old, and the hosts will soon delete the buckets that it needs."
          description: "Run 'producer backup'. See 'Backups' in docs/operations.md."
      - alert: BucketchainEpochOverdue
        expr: bucketchain_producer_epoch_overdue_ratio > 0.5 or bucketchain_checker_epoch_overdue_ratio > 0.5 or bucketchain_gateway_epoch_overdue_ratio > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has seen no next epoch, {{ $value | humanize }} epoch durations after it was due."
          description: "The chain halts at the closing limit. Over half of the stake must be connected, with clocks within a grace period of a producer's."
      - alert: BucketchainProducersUnreachable
        expr: bucketchain_producer_suspected_producers > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} skips the rounds of {{ $value }} producers."
          description: "Finality halts once a third of the producers fail."
      - alert: BucketchainStakeShrinking
        expr: max by (chain_id, role) (bucketchain_node_reachable_stake_ratio * on (instance) group_left (chain_id, role) bucketchain_node_info) < 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No {{ $labels.role }} reaches more than {{ $value | humanizePercentage }} of the stake."
          description: "Finality halts at two thirds."
      - alert: BucketchainStakeUnresponsive
        # A gateway or an audit reaches no host itself, and has only the producers' claims.
        expr: quantile(0.5, bucketchain_participation_claimed_responsive_stake_ratio) < 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Producers claim that only {{ $value | humanizePercentage }} of the stake votes."
          description: "Finality halts at two thirds. /v1/participation names the hosts."
      - alert: BucketchainLogDropped
        expr: increase(bucketchain_log_dropped_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops log lines."
          description: "The reader of its standard error is blocked or gone. The node continues."
      - alert: BucketchainDiskSpace
        expr: >-
          bucketchain_node_disk_available_bytes <= 0.1 * bucketchain_node_disk_size_bytes
          or bucketchain_node_disk_available_bytes and predict_linear(bucketchain_node_disk_available_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of free disk space."
          description: "That is below 10%, or lasts under 6 hours. The node exits when its disk is full. Add space or lower its retention."
      - alert: BucketchainBucketsDeletedEarly
        expr: increase(bucketchain_checker_early_bucket_deletions_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps buckets for less than bucket_retention_minutes."
          description: "A recovery then needs a newer backup. Raise checker.bucket_store_mib."
      - alert: BucketchainSlowestBucket
        expr: avg_over_time(bucketchain_producer_slowest_bucket_seconds[2m]) > 0.7
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The slowest bucket needs {{ $value | humanizeDuration }} for its quorum."
          description: "Blocks are about to be late. Look for slow or missing hosts."
      - alert: BucketchainBackupCommittees
        expr: rate(bucketchain_producer_certified_backups_total[2m]) / (deriv(bucketchain_node_final_number[2m]) > 0) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Certificates on {{ $labels.instance }} need {{ $value | humanize }} backup committees each."
          description: "Much of the stake is slow or silent. Finality halts at one third."
      - alert: BucketchainMissedVotes
        expr: rate(bucketchain_checker_missed_votes_total[2m]) / (deriv(bucketchain_node_final_number[2m]) > 0) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} misses its vote on {{ $value | humanizePercentage }} of the blocks."
          description: "Check its CPU, bandwidth, disk sync time and clock."
      - alert: BucketchainListBacklog
        expr: min_over_time(bucketchain_checker_list_backlog[1m]) > 100
        labels: {severity: warning}
        annotations:
          summary: "At least {{ $value }} transfers wait for an inclusion list at {{ $labels.instance }}."
          description: "Producers refuse or censor transfers, or the lists are flooded."
      - alert: BucketchainSlowReceipts
        expr: >-
          rate(bucketchain_finality_overdue_seconds_total[1m]) > 0.02
          or sum without (late) (rate(bucketchain_http_receipts_total{late="true"}[1m])) / sum without (late) (rate(bucketchain_http_receipts_total[1m])) > 0.02
        labels: {severity: warning}
        annotations:
          summary: "At {{ $labels.instance }}, {{ $value | humanizePercentage }} of payments wait over a block interval plus 1 s."
          description: "See 'Slow receipts' in docs/monitoring.md."
      - alert: BucketchainHostLate
        # A node exports this series only for the hosts that are late.
        expr: count by (host) (bucketchain_participation_host_claimed_unresponsive)
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Producers claim that {{ $labels.host }} votes late or not at all."
          description: "See 'Slow receipts' in docs/monitoring.md."
      - alert: BucketchainProducerMissesTurns
        expr: quantile by (producer) (0.5, bucketchain_participation_producer_claimed_missed_ratio + bucketchain_participation_producer_claimed_late_ratio) >= 0.5
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "The other producers claim that {{ $labels.producer }} misses its turns or is late."
          description: "See 'Slow receipts' in docs/monitoring.md."
  # These rules need "bucketchain audit --follow".
  - name: bucketchain-audit
    rules:
      - alert: BucketchainMisconduct
        expr: time() - bucketchain_audit_finding_timestamp_seconds < 3600
        labels: {severity: critical}
        annotations:
          summary: "Verified {{ $labels.kind }} by {{ $labels.culprit }}."
          description: "The log of {{ $labels.instance }} has the details. See 'Findings' in docs/monitoring.md."
      - alert: BucketchainCustomerCensored
        expr: >-
          bucketchain_audit_listed_payments >= 3
          and on (instance) increase(bucketchain_audit_transfers_total[10m]) > increase(bucketchain_audit_listed_transfers_total[10m])
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} payments of {{ $labels.sender }} needed an inclusion list in 10 minutes, while others did not."
          description: "'bucketchain trace ID' shows how each producer answered."
      - alert: BucketchainAuditBehind
        expr: bucketchain_audit_lag_seconds > 30 or changes(bucketchain_audit_checked_number[5m]) == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not keep up with the chain."
          description: "Its log says whether it is loading, catching up, or refused by its endpoints."
      - alert: BucketchainAuditNotReplaying
        expr: bucketchain_audit_replaying == 0 and bucketchain_audit_checked_number > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks pruned blocks, so it does not execute new ones."
          description: "Restart it with an archive in --endpoints, or with --snapshot."
