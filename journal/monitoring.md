# Watching the producers

docs/monitoring.md has the design. This entry has the decisions, the measurements and the false alarms.

## The problem

Misconduct was only stored and logged. `audit` replayed from block 1, failed beyond retention, and took 0.4 s a block with 30 million accounts. Naming a slow member needed
the metrics of all eight producers. Seven of 20 hosts that were mostly paused gave a receipt p99 of 7.2 s without any alert.

## The audit as a service

| Change | Reason |
|---|---|
| Keep a tree of the accounts between blocks | Each block had rehashed the top of the whole trie |
| Store accounts as a log of changes | With a database key for each of 30 million accounts, compactions took a whole core at 5,000/s |

Together: 0.25 cores and a lag of at most 0.2 s, at 5,000/s with 100 ms blocks. Their separate gains were not recorded.

## Who names a late member

A certificate is the only proof of a vote, but it is built at the first quorum. Healthy hosts had a `signed_ratio` of 0.4 to 0.7 among 992 hosts, and of 0.61 to 0.82 among 64. So lateness comes from
the producers' own counters, as a median that is marked as a claim.

| First design | Fault | Now |
|---|---|---|
| Every node exports its 64 worst hosts, ranked with `signed_ratio` | Hundreds of series on each of 992 healthy hosts, and noise decided which | Only late hosts have series. With 4 producers a healthy node exports 13, and a host at most 16 more |
| Every host polls each producer every 10 s | Computed: reports of 16 KB to 992 hosts cost each producer 13 Mbit/s | A host's cycle grows with the network: 80 s and 1.6 Mbit/s |
| A vote counts within two heights, and a host is unresponsive by the relay's deadline | With 100 ms blocks, a host that is 700 ms late looks absent | Votes count for 512 heights, and a host is unresponsive after 2 s |
| The delay starts at the seal | At depth 2 a host must wait for the parent. With 7 of 20 paused, the fastest host had 952 ms | It starts once the parent is final: 15 ms |
| A vote counts only for the producer's own header | Producers that seal two headers would make honest hosts look absent | Any header of that height |
| Late means over 1 s | Once the wait for the parent was gone, paused hosts had at most 1,113 ms, and one of seven was named. Large blocks would name every host | 500 ms over the lower quartile |
| Missed votes and backup committees alert per second | Ten times as sensitive with 100 ms blocks | Per block |

Building the metrics of 992 hosts from 8 reports takes 2.8 ms, or 0.06% of a core at a scrape every 5 s, so it is not cached.

## Runs with Prometheus 2.42 and the shipped rules

One shared 32-core machine, one run each. `BucketchainDiskSpace` was pending at times, because other processes were filling the disk.

| Network | Scraped | Result |
|---|---|---|
| 64 healthy hosts, 100 ms blocks, 300/s, 75 s, before the last three changes to lateness | Every node | No other alert was pending, and no host had a series |
| 7 of 20 hosts paused for 4 s in 5, 1 s blocks | One gateway | `BucketchainSlowReceipts` after 15 s. `BucketchainHostLate` for exactly those seven after 50 to 55 s |
| `equivocate` | The audit | `double_seal` after 7 s, and `double_vote` for exactly the 21 dishonest hosts within 12 s. It also named two honest hosts as late, and none in a run after the last two changes |
| `invalid-bucket` | The audit | `invalid_sealed_block` after 7 s |
| `censor` | The audit | Only `BucketchainSlowReceipts`. Its wallets pay twice, and the censorship alert needs three payments |

Censorship, an invalid proposal and a missed list deadline are tested in two halves: Go tests cause the metric, and `promtool` tests the rule.
The alerts have not run against 992 hosts.
