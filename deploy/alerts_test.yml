# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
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
