# An online backup of the balances

Hosts delete old buckets, so the balances were unrecoverable once every producer lost its disk.

| Option | Result |
|---|---|
| Copy `state.snapshot` | It is up to 4,096 blocks old, and absent on a young chain |
| A route of the public API | Behind a reverse proxy anyone could request the whole state, or hold a snapshot open |
| A Unix socket in the data directory | Paths are limited to 108 bytes, and a killed node leaves a socket that copying tools refuse |
| A loopback port whose secret URL is in the data directory | Chosen. The files are those of `producer export` |

On a devnet of 4 producers and 4 hosts on 16 shared cores, with 3 million accounts and `bench --rate 5000 --duration 50s`, in one run:

| Step | Result |
|---|---|
| Backup under load | 2.1 s, 144 MB |
| Receipt p99 of the five 10 s windows, with the backup in the third | 1,163, 1,139, 1,145, 1,137 and 1,227 ms |
| Restore | 4.7 s |
| From starting four wiped producers, one restored, to ready, with 25 blocks to rebuild | 7.3 s |

The guess that `producer export` only needed to refuse number 0 was wrong. With too old a backup, a producer knew of number 56 only in
memory, and exported number 1 with exit status 0. A producer that is behind now stores the highest certificate.

## Rebuilding with hosts down

A producer asked 3 random committee members for each bucket, connected or not. With 2 of 10 hosts down and 100 buckets, over half of
the blocks had a bucket whose 3 hosts were all down, and waited 300 ms for the retry. It now asks 3 distinct connected hosts.
Blocks of 1,000 transfers rebuilt per second, with 20,000 checkers on the same cores, in alternating runs of 30 s or until the head:

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Any 3 members | 4.5 | 4.7 | 4.7 |
| 3 connected hosts | 19.6 | 17.6 | 18.6 |

Blocks were then rebuilt one at a time, at two round trips each. `producer-recovery.md` has the later changes.
