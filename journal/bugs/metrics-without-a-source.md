# Metrics that reported health without a source

A gateway told the health monitor that every node is reachable, so that a stall named none. The monitor also exported that, and `bucketchain_node_reachable_stake_ratio` stayed 1 with half of the stake stopped.

I read every gauge that a gateway or the audit exports for a value that is a default and not an observation.

| Metric | Finding | Now |
|---|---|---|
| `node_reachable_stake_ratio`, `node_reachable_producers_ratio` | Constant 1 on a gateway | No series there |
| `participation_claimed_late_hosts` | 0 without any producer's report, as when all are down | No series without a report |
| `node_connected_peers` | Counts a gateway's upstreams, which is true | The help says so |
| `audit_lag_seconds` | 0 while no endpoint answers | Unchanged: its alert also fires when `audit_checked_number` stands still |
| `node_disk_*_bytes` | 0 on a failed disk | Unchanged: that fires the alert |

Counting a gateway's upstream hosts as its reach was rejected: it may list none, or 150 of 1,000. The producers' reports already say which hosts are unresponsive, so
`participation_claimed_responsive_stake_ratio` weighs them by stake, and has its own alert. The dashboard's open panels need only a gateway and an audit, which a test checks against their metrics.
