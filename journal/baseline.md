# Baseline

The tag `baseline` is commit e379e44. Later versions are measured against it.

The parts were written in parallel, so the first devnet that finalized a transfer ran from a working tree with uncommitted
files (near 5d747bc). e379e44 is the first commit on which the whole job was run and measured from a clean checkout. It already
has fraud proofs, lists and recovery. No speed work on the assembled network precedes it.

One 32-core AMD EPYC virtual machine with nothing else running, one run each:

```text
bucketchain devnet --dir D --producers 8 --hosts 16 --checkers 20000 --buckets 100 --accounts 3000000
bucketchain bench --dir D --rate 5000 --duration 60s --history H --json
```

| Measurement | Result |
|---|---|
| Start to first final block | 7.8 s |
| Transfers final and verified | 300,000 of 300,000, in 62 blocks |
| `receipt_ms` p50 / p99 / max | 791 / 1,286 / 1,343 |
| `finality_ms` p50 / p99 | 248 / 353 |
| End of build, ordering, seal, relay, verification, votes (p50, ms) | 10, 42, 49, 184, 223, 242 |
| Leader killed in a 20 s run: transfers final, `max_block_gap_ms`, `receipt_ms.p99` | 100,000 of 100,000; 1,086; 1,276 |
| `audit` of both runs | No violation |

The relay is the largest stage: every host is in every committee here, so each receives the whole block 1.33 times.
