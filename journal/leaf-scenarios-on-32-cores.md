# Lists and active hosts on 32 cores

## Problem

The [slower turns of authors](list-congestion.md) and the [active hosts](active-hosts.md) were measured only on 16 loaded cores, where `pinned-host`, `censor` with leaves and `list-load` missed their limits.
All runs below had an otherwise idle virtual machine with 32 AMD EPYC cores, and used `bucketchain-chaos run NAME --pipeline-depth 2`. "With leaves" adds `--hosts 20 --leaf-hosts 200 --checkers 220 --buckets 6`.
Every run passed, and none is omitted.

## Before and after both changes

The builds alternated, with at most 1% of the CPU time stolen. The last column is a later series. Times are in ms.

| Figure | Limit | c6f1c7b | 414cc43f | With the fix below |
|---|---|---|---|---|
| `pinned-host`: send to list | 3,000 | 1,343, 1,469, 1,013 | 1,033, 1,152, 1,531 | 1,251, 1,467, 1,244 |
| Invalid seal to the first proof | 1,000 | 104, 52, 55 | **611, 634, 613** | 339, 57, 328 |
| To a proof on half of the hosts | 1,000 | 233, 183, 188 | **740, 714, 695** | 433, 250, 394 |
| To the next final block | 3,000 | 1,293, 625, 1,047 | 1,569, 1,699, 1,634 | 1,720, 1,119, 1,705 |
| `censor` with leaves: send to an ignored list | 3,000 | 809, 918, 858 | 906, 753, 939 | |
| Send to an honored list | 3,000 | 1,578, 1,715, 1,265 | 947, 1,307, 1,326 | |

The times to a list overlap, so these runs show no gain from the changes to lists on an idle machine. Three runs also cannot show that a failure of one run in three is gone.

## The slower fraud proof

Only the first forgery was slow. Its leaves were still attached to hosts that drop everything, and got the header from a producer's fallback request after 300 ms.
Each then waited for a push, for the 250 ms of a relay without latency samples. No producer pushes to a leaf that it has assigned, so after a fallback request the leaf now pulls the manifest at once.
A direct request alone still waits, because its producer may not have assigned the leaf. The remaining 300 ms are the fallback delay.

The faster pull made an existing test fail, in which a host drops only headers. One leaf had counted a distant producer's direct request as its host's delivery, which reset its count of misses. Only delegated requests count now.

The time to the next final block did not improve, and remains about 600 ms above c6f1c7b. Its cause was not traced.

## Other scenarios

| Scenario | Figure | Limit | Runs |
|---|---|---|---|
| `list-load`, with the fix | Request to list, p99 | 2,000 | 508, 501, 500 |
| | Rise of the other receipts' p99 | 40 | 7, 10, 10 |
| `list-flood`, at 37b35ade | Lists a period | At least 14.4 | 16.6, 16.9, 16.9 |
| | Longest gap | 3,000 | 1,337 (5% stolen), 1,081, 1,070 |
| | Send to list | None | 2,882, 2,491, 2,563 |

One run each at f94fe849, which has the fix, with leaves:

| Scenario | Figure | Limit | Measured |
|---|---|---|---|
| `pinned-host`, 9% stolen | Send to list | 3,000 | 1,891 |
| | Proof on half of the hosts | 1,000 | 467 |
| | Next final block | 3,000 | 1,886 |
| `censor`, 4% stolen | Send to list | 3,000 | 1,520 |
| `invalid-bucket`, 3% stolen | Next final block | 3,000 | 444 |
| `faulty-mesh-hosts` | Receipt p99 | 3,000 | 1,552 |
| `stopped-stake` | Worst window's p99 | 2,500 | 1,124 |
| `restart-all` | Restart to a new final block | 5,000 | 3,615 |
| | Restart until all vote | 30,000 | 7,707 |
| `empty-disk` | Longest gap with exactly a quorum running | 5,000 | 4,064 |

The last figure is the nearest to its limit. Alternating runs then gave 3,307, 3,387 and 3,340 ms at c6f1c7b, and **3,855, 3,471 and 4,029** at 9924df74, with up to 3% stolen.
The cause of that rise was not traced. With exactly a quorum running, one fallback of 300 or 600 ms delays the block, which would fit.

## Summary

Single runs of `bucketchain-chaos run SCENARIO --pipeline-depth 2` on a 32-core AMD EPYC virtual machine. The last five scenarios add
`--hosts 20 --leaf-hosts 200 --checkers 220 --buckets 6`.

| Scenario | Figure | Measured, ms | Limit, ms |
|---|---|---|---|
| `faulty-mesh-hosts` | Receipt p99 | 1,552 | 3,000 |
| `pinned-host` | Send to list | 1,891 | 3,000 |
| | Invalid seal to the next final block | 1,886 | 3,000 |
| `censor` | Send to list | 1,520 | 3,000 |
| `invalid-bucket` | Invalid seal to the next final block | 444 | 3,000 |
| `restart-all` | Restart to a new final block | 3,615 | 5,000 |
| | Restart until all vote | 7,707 | 30,000 |
| `stopped-stake` | Worst 10 s window with a third stopped | 1,124 | 2,500 |
| `empty-disk` | Longest gap with exactly a quorum running, worst of four runs | 4,064 | 5,000 |
